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
