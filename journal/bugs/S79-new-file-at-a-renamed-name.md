# S79: a new file replaced one that was renamed to its name

**Found by.** An independent test of durability on the devices.

**Symptom.** The device had deleted the old name, and its unrelated file became the next revision.

**Cause.** The scanner and the planner both bound it to the deleted entry, with that entry's base.

**Fix.** A file that shares only the new name gets no base, so different bytes conflict.

**Test.** `TestNewFileConflictsWithADeletedFileThatWasRenamedToItsName`.

**Cost.** None known.
