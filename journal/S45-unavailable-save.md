# S45: a save that could not be committed stopped incoming changes

**Found by.** An independent test of the sync client.

**Symptom.** With storage nodes down, a colleague's rename never arrived.

**Cause.** The journal is applied only once the pending commit has an outcome, and 503 is none.

**Fix.** The commit is canceled under its idempotency key, which needs no storage node, and its entries are blocked. Further attempts have a timeout of 2 s until a save succeeds.

**Test.** `TestUnavailableSaveDoesNotStopIncomingChanges`.

**Cost.** The first attempt still delays incoming changes for the SDK's retry timeout.
