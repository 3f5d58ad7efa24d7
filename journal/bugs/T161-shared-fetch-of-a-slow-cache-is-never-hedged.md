# T161: a device that shared a slow cache's fetch never hedged it

**Cause.** Only the session that started a fetch hedged it, but the fetch continues after that device has left. Behind a cache with 100 KB/s, the next device took 41.1 s for 4 MiB. A faulty cache that reported every response as shared could delay a download without limit.

**Fix.** The duty to hedge is a lease of 3 s, which each request renews. The same download takes 2.1 s (one run each). Ending the sharing for all devices at once was not built: on a slow link, one interrupted download would make the whole office hedge. A device also hedges any read after 2 minutes.

**Tests.** `TestOneWaitingSessionHedgesAFetchAlsoAfterItsOwnerHasLeft`, `TestSlowCacheThatReportsEveryFetchAsSharedIsSuspended`.
