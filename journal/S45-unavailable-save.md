# S45: a save that could not be committed stopped incoming changes

**Found by.** An independent test of the sync client.

**Symptom.** With storage nodes down, a colleague's rename never arrived.

**Cause.** The journal is applied only once the pending commit has an outcome, and 503 is none.

**Fix.** The commit is canceled under its idempotency key, which needs no storage node, and its entries are blocked. Further attempts have a timeout of 2 s until a save succeeds.

**Test.** `TestUnavailableSaveDoesNotStopIncomingChanges`.

**The first attempt** still held incoming changes for the SDK's retry timeout. An attempt is now canceled when a journal entry has waited 2 s for it.
Test: `TestIncomingChangeInterruptsAnUnansweredCommit`.

**Rejected or failed.** Canceling only after a 503 failed the script, because the gateway takes 10 s to send one.

**Cost.** The wait doubles with each consecutive cancellation, so that a slow commit completes. In a long outage with busy colleagues, some changes therefore still wait longer than 5 s.
That stays open; `S45-long-outage-delays-later-changes` shows it. A fix must apply the journal while a commit has no outcome.
