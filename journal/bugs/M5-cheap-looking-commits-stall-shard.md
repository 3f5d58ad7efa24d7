# M5: small directory commits stopped a shard that has many locks

**Found by.** An independent test of the metadata path.

**Symptom.** With 4,096 locks at depth 255, 40 concurrent deletions of empty directories delayed another namespace's saves by 32 s.

**Cause.** Each commit resolved every lock to the root. Admission estimates a cost from the request alone, so it put all 40 into one Raft entry.

**Fix.** Locks share their resolved ancestors. Apply measures each command, by its lookups and the bytes of its changes. Once a namespace, or the whole entry,
has used its budget, the remaining commands are deferred: they change nothing, and the leader queues them again at twice the cost, with one entry in flight.
That also keeps the feed frames of one entry near 24 MiB.

**Rejected.** Answering the deferred commands with 429, which would fail ordinary saves that follow one large commit.

**Tests.** `TestLocatingLocksCountsAgainstTheBudget`, `TestBatchDefersTheCommandsOfANamespaceThatHasUsedItsBudget` and
`TestDeferredCommandsAreProposedAgainAndAnsweredOnce`.

**Cost.** An apply rule of version 2. A deferred command is logged again.
