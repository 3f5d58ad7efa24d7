# S45: a save that could not be committed stopped incoming changes

**Found by.** An independent test of the sync client.

**Symptom.** With storage nodes down, a colleague's rename never arrived.

**Cause.** The journal is applied only once the pending commit has an outcome, and 503 is none.

**Fix.** The commit is canceled under its idempotency key, which needs no storage node, and its entries are blocked. Further attempts have a timeout of 2 s until a save succeeds.

**Test.** `TestUnavailableSaveDoesNotStopIncomingChanges`.

**The first attempt** still held incoming changes for the SDK's retry timeout. An attempt is now canceled when a journal entry has waited 2 s for it.
Test: `TestIncomingChangeInterruptsAnUnansweredCommit`.

**Rejected or failed.** Canceling only after a 503 failed the script, because the gateway takes 10 s to send one.

## Long outages

**Cause.** Both timeouts doubled with each cancellation, so that a slow commit completes. In an outage, the third change therefore waited 8 s.

**Fix.** After a cancellation, a job uploads one small block, and the commit's saves wait for its result. The timeouts grow only if that upload succeeds.

**Test.** `TestCommitTimeoutGrowsOnlyWhileStorageAcceptsBlocks`, and `test/repro/sync/S45-long-outage-delays-later-changes`.

**Rejected.** Applying the journal while a commit has no outcome: the result binds file IDs, and every planned action assumes that it is known.
Repeating the file's upload as the probe discards the progress of a large file.

**Cost.** One unreferenced block of 13 bytes per cluster, which garbage collection removes. While storage accepts that block, a commit that needs more than 4 s still delays incoming changes.
