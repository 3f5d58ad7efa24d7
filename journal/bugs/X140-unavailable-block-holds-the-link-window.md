# X140: retries of an unavailable file made other downloads fail

**Found by** an independent test of the block store.

**Symptom.** With the three members of one partition down, four clients that retried its files made every large download of that gateway fail with 503, in all namespaces.

**Cause.** A request held the gateway's link window through all 10 s of its retries. Its failure then counted as congestion, and shrank the window to less than one block.

**Fix.** Each attempt of a read or write takes credit and returns it. A read also returns it once the holders that have not answered are all down or overdue, which covers paused nodes. A failure does not change the window.
A retry goes first in the queue, and its wait does not count against its deadline, so that a change of the map fails no write of a saturated gateway.

**Test.** `TestRequestsForUnavailableBlocksDoNotHoldTheLinkWindow` and `TestWriteWithoutAQuorumDoesNotHoldOrShrinkTheLinkWindow` in `internal/storage/chain`, and the script X140.

**Cost.** The reply of a node that resumes arrives outside the window. Until the control group marks paused nodes as down, a read of their blocks holds the window for about a second, and a write for its attempt. Speed was not measured.
