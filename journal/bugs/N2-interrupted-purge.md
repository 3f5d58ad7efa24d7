# N2: an interrupted purge left the content readable by hash

**Cause.** The gateway drove the erasure that releases the blocks, so it ended with the request. A repeated purge was refused with `purged` before it continued that.

**Fix.** From cluster version 4 on, the shard's state lists the namespaces with an unfinished erasure. The leader advances it every 100 ms. Until it ends, the shard refuses each lookup, claim or page by hash in such a namespace,
and the gateway finishes the erasure and repeats the request. Claims count because an editor could otherwise commit the hash as a new file. A repeated purge returns the first one's result.

**Rejected.** Hiding only the purged file's blocks needs to know which other revisions share them, which is the erasure itself.

**Tests.** `TestNoRequestByHashReachesAFileWhosePurgeWasInterrupted`, `TestLeaderFinishesAnInterruptedPurge`, `TestRepeatedPurgeSucceedsWithoutAnEntryOrAnAuditRecord` and `test/repro/access/N2-*`.

**Cost.** While a file with very many revisions is erased, transfers in its namespace wait.
