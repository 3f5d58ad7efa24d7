# S177: `--keep original` refused a deliberate deletion

**Found by.** An independent test of the fixes.

**Symptom.** It failed once the author of the deletion had changed the returned file.

**Cause.** The fix of D54 used the device of the copy's last revision.

**Fix.** It uses the device that created the copy.

**Test.** `TestOriginalThatTheSaveDeletedCannotBeKept`. It fails with the device of the last revision.

**Cost.** The command reads the history of the copy.
