# S114: a stale save just before a crash replaced a colleague's revision

**Found by.** Seed 301148 of `TestRandomSavesOfRenamedDocumentsFormNoSilentFork`, and then on the real programs.

**Symptom.** Sync ended before it had recorded the save. After the restart, the save was committed without a conflict.

**Cause.** At start-up, any changed file counted as read. A clean stop discarded the events since the last step too. The random tests excused the loss, except in this seed, where the file was also renamed.

**Fix.** A clean stop records the pending saves. After a crash, a changed file keeps its base unless its timestamps show a read before the write.
After either, an inode whose atime is still its birth time is unread. Events wait for the first scan, so that a read of the save does not count for the revision.

**Test.** `test/syncsim/unobserved_saves_test.go`, `TestTimestampsShowOnlyAReadThatPrecedesTheWrite`. The random tests no longer excuse a crash.

**Rejected or failed.** The first version applied events before the first scan, and lost a save in 2 of 600 seeds.
A save by rename deletes the inode whose atime would decide. Calling that stale after a clean stop too would give a conflict copy for ordinary edits, so it remains a documented limit.

**Cost.** One needless conflict copy if a user opens an unread revision and saves it by rename between a crash and the restart.
The state gains `unrecorded_saves`.

## A save by rename after a clean stop

**Fix, in part.** If the save has kept the replaced inode under a backup name, and that was never read, the document keeps its base. Test: `TestSaveWhileStoppedConflictsIfItsBackupWasNeverRead`.

**Why the rest stays open.** `cat f; echo x > t; mv t f` and `echo x > t; mv t f` differ only in the atime of an inode that no longer exists. The first is an ordinary turn, and the second a stale save.

| Attempt | Result |
|---|---|
| Apply the rule for a crash after a clean stop too | `TestEditAroundACleanStopIsNoConflict` fails: each such turn becomes a conflict copy |
| Keep the inode by a hard link while sync is stopped | Tried in a shell only: `gzip` and `xz` then refuse the user's file |

## Closed by [supersession marks](../supersession-marks.md)

The earlier version is durable before the disk changes, so a stop or a crash no longer matters. The rules for atimes and for unrecorded saves are deleted.
