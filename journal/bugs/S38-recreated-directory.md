# S38: a directory that was deleted and created again never arrived

**Found by.** An independent test of the sync client.

**Symptom.** An ignored file kept the old directory, and the new one starved.

**Cause.** The new directory waited while the old one waited for a retry, which was always.

**Fix.** A deleted directory with no synced file left is rebound to its successor at once.

**Test.** `TestRemoteDeletionOfADirectoryKeepsItsResourceForks`.

**Cost.** None known.
