# The audit check expected GC retries to be idempotent

**Found by** CI: `TestPromisesHoldUnderFaults` saw 29 `gc.run` events for 28 answered requests.

**Cause.** The test retried an interrupted GC request with its key, and expected one event for both. The manual says that a retry after the cycle has ended runs and is audited again. The test also stopped retrying when its load ended, while the job continued. The log does not show which of the two happened. Slow jobs make both likelier, and that run took 657 s instead of about 250 s.

**Fix.** The test was wrong. It now sends each GC request once, and permits one unmatched event for each request that reached a gateway and got no answer, as for other unknown outcomes. Every answered request still needs its event.

A first version kept the key. `net/http` repeats such a POST by itself when a reused connection breaks, so a refused connection would not have proved that nothing was sent.

**Tests.** Two doctored records. A review found that the duplicate event of a failed job passed; its target is unique, so it now fails.

**Cost.** The duplicate event of a successful cycle can hide behind an unanswered request that started no job, because cycles can share an epoch. This workload no longer retries GC with a key; test/httpapi does.

Packages took 1.3 to 2.6 times as long in that CI run as on the development machine, and the test's stall monitor counted 107 s of stalls. `make test` now runs one multi-process package per eight cores instead of per four. No test's limits changed.
