# D19: a stale save of a `.dbf` file was no conflict

**Found by.** An independent test of the unreleased code.

**Symptom.** It replaced a colleague's unread revision.

**Cause.** Every companion was exempt, as a log that is rewritten unread.

**Fix.** Only logs are. Each file of a group has its own base.

**Test.** `TestEveryKindOfStaleSaveIsAConflict`.

**Cost.** None known.
