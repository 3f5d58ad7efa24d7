# T294: a device without a user listed a conflict

**Found by.** New seeds of the sync simulation (8100644).

**Symptom.** A device with `--only a` crashed just after it had renamed `a` to `a (moved 1)`, to apply a colleague's cyclic move. After the restart it took the directory for deleted, downloaded it again, and listed a conflict for a file that the server had changed. The old files stayed in `a (moved 1)`, which was not synced.

**Cause.** The selection does not cover the temporary name. A running client follows such an entry through its node, but the crash preceded that record, so the first scan ignored the name. The first guess, that the stored selection lacked the destination of the move, was wrong.

**Fix.** The client already stores the rename before it makes it. A scan now includes the entry with that name and identity, whatever the rules say.

**Test.** `TestCrashLeavesNoEntryAtAnUnselectedTemporaryName`.
