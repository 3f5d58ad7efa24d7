# S105: a new file stayed pending after a change of history

**Found by.** The seeded test of S52.

**Symptom.** A file whose first commit met the new history was not uploaded until the client restarted.

**Cause.** The commit was discarded, and only the nodes with a file ID were planned again.

**Fix.** The listing queues every node.

**Test.** `TestNewFileWhoseCommitMeetsANewHistoryIsUploaded`.

**Cost.** None known.
