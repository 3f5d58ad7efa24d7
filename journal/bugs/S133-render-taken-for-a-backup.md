# S133: a repeated render was replaced as a backup

**Found by.** An independent test of the fixes.

**Symptom.** While sync was stopped, a render rewrote one frame unchanged and set another to a past revision. That frame was replaced by the colleague's.

**Cause.** The fix of S104 undid whatever looked like `cp -r` from a backup.

**Fix.** That guess now undoes nothing. The files are held, on the disk and on the server, until a user confirms or rejects them. A rejected file moves to `.tessera/rejected/`.

**Test.** `TestRepeatedRenderAfterAnEditIsCommittedOnceConfirmed`, `TestAmbiguousChangeKeepsBothVersionsUntilAUserDecides`, `TestSaveOverASuspectedRevertStaysHeld`.

**Rejected or failed.** Conflict copies would need one resolution for each frame. Ending the hold at the next save would commit an edit of the backup over the colleague's revision.

**Cost.** A real backup needs `--restore-deletes`. The state gains `suspected_changes`.

**Open.** The render needs a confirmation, so its script still fails. Committing it after an edit of another file caused S161: a backup can leave exactly that state.

## Closed by [supersession marks](../supersession-marks.md)

The rewritten files are committed with marks. Deletions and symlinks stay held, and so do the files in a cluster without marks. The cost is that a real `cp -r` (S104, S160, S161) now reverts the server until the marks are resolved.

## The held deletion is a limit

While sync is stopped, `job/` has `notes` and `draft`. The directory `X/` has `notes`, a file `clip` that the server never had, and an mtime from before the commit of `draft`.

| History | Commands | Expected |
|---|---|---|
| `X` is a card to import | `rm job/draft; rsync -a X/ job/` | The deletion is committed |
| `X` is a backup of `job` | `rsync -a --delete X/ job/` | `draft` stays on the server |

Both unlink `draft`, write `clip` and set the mtime of `job` to that of `X`, in that order. Neither touches `notes`.
Names, bytes, inodes, mtimes and the order of the ctimes are therefore equal, and so are the stored state and the journal. Those are all the inputs of a client that was stopped, so any rule gives both the same outcome.
Committing deletes a colleague's newer file in the second history, and downloading undoes a user's deletion in the first. Only a hold is wrong in neither.

**Rejected.**
- Committing if a surviving file is newer than the directory's mtime. An edit in place does not change that mtime, and `--exclude` keeps newer files, so a backup has that state too.
- Holding only for an mtime that this device has seen on the directory. A backup can be made while sync is stopped, or on another device.

The script that demanded a commit without a confirmation is deleted, because it contradicts the one for a mirror. The scripts of S131 cover both histories.
