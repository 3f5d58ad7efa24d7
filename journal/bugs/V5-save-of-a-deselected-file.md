# V5: a save of a deselected file was silent

**Trigger.** A second `--only` replaces the first, and the files of the first stay on disk. The user saves one, and status says `synced`.

| Option | Result |
|---|---|
| Remove deselected files | The manual promises that they stay |
| Report every file outside the selection that the server lacks | `sync --only a --once` of a larger local tree, which the manual allows, would always fail. A colleague's deletion would also block this device |
| Keep each file's fingerprint | Misses a "Save as" beside it, and costs state for files that are not synced |
| **Keep one ctime for each deselected directory** | Chosen |

The ctime is that of the newest file that was in sync, lowered below any that was not, so only the volume's clock is involved. A later file is reported unless it has the server's size and mtime.
Outside `--only` it blocks, because nothing named that path. Under `--exclude` it is listed as `local`: people exclude a directory of renders in order to keep writing there.
The walk runs only when its result decides the state, since a polling client would otherwise scan the large directory that was left out for that reason.

**Limit.** A directory that an earlier release deselected has no record.

**Test.** `TestSyncProcess`, "saves in a dropped selection block until they are selected".
