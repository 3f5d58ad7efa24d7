# D32: a resumed move deleted the last copy of a file

**Found by.** An independent test of data loss in the clients.

**Symptom.** A file that a colleague had moved to the destination was in neither namespace.

**Cause.** The resumed move deleted what the source had lost, also after the copy had its final name.

**Fix.** Only a staging directory loses entries. Elsewhere a file is replaced only by a later revision of its own source.

K40 corrects this rule.

**Test.** `TestResumedMoveKeepsAFileThatWasMovedSeparately`. `TestMoveThatCopiedButDidNotDeleteResumes` asserted the deletion, and now asserts that the file stays.

**Cost.** An entry that is deleted or renamed in the source between the attempts stays in the destination.
