# D54: `--keep original` left neither version

**Found by.** An independent test of data loss on the devices.

**Symptom.** A slow stale save had deleted a colleague's revision. Keeping the original deleted the save too.

**Cause.** The original of that conflict is the deletion, which was only a step of the save.

**Fix.** If one device made both at one name, the command refuses, and names the revision to restore. The browser already calls that choice "Keep deleted".

**Test.** `TestOriginalThatTheSaveDeletedCannotBeKept`. It fails when the refusal is removed. The script also runs the suggested restore.

**Rejected or failed.** An undeletion by sync would bring back a deliberately deleted file whenever its name is reused.

**Cost.** Deleting both takes `tessera rm`.
