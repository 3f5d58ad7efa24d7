# S75: a new file replaced an undeleted one after a recovery

**Found by.** An independent test of durability on the devices.

**Symptom.** Long after a history change, an unrelated file at an old path was committed without a conflict.

**Cause.** Versions of the former history stayed filed under their path for ever.

**Fix.** They return to the file ID once that file is in sync.

**Test.** `TestNewFileDoesNotDescendFromAFormerHistoryOfItsPath`.

**Cost.** None known.
