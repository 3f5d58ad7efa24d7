# S133: a repeated render was replaced as a backup

**Found by.** An independent test of the fixes.

**Symptom.** While sync was stopped, a render rewrote one frame unchanged and set another to a past revision. That frame was replaced by the colleague's.

**Cause.** The fix of S104 undid whatever looked like `cp -r` from a backup.

**Fix.** That guess now undoes nothing. The files are held, on the disk and on the server, until a user confirms or rejects them. A rejected file moves to `.tessera/rejected/`.
Nothing is held if the replaced revisions were read on this device, and an edit with new content precedes the rewrites: a restore would have overwritten it.

**Test.** `TestRepeatedRenderAfterAnEditIsCommitted`, `TestAmbiguousChangeKeepsBothVersionsUntilAUserDecides`, `TestSaveOverASuspectedRevertStaysHeld`.

**Rejected or failed.** Conflict copies would need one resolution for each frame. Ending the hold at the next save would commit an edit of the backup over the colleague's revision.

**Cost.** A render without that evidence needs a confirmation, and a real backup needs `--restore-deletes`. The state gains `suspected_changes`.
A copy over one directory that follows an edit in another is committed if its revisions were read here.
