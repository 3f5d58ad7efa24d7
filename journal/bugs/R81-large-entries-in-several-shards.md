# R81: large entries in several shards stopped saves on slow links

**Found by** an independent test of the fix for [H31](H31-large-entry-stopped-feed.md), in one run.

**Symptom.** Four watched namespaces each got a commit of 3 MB at once, on links of 20 Mbit/s. All 16 saves of the next 40 s exceeded their timeout of 2 s, and the cluster was `healthy`.

**Cause.** Large entries shared one connection with confirmations and the replies to commits. Feeds timed out behind them and requested them again from other replicas.
Streams then closed, and each reconnection read the entry once more, with a timeout of 3 s that discarded what had arrived.

**Fix.** A feed only announces an entry above 256 KiB. The gateway reads it once, as a [shared page](../shared-pages.md) on another connection, and that read outlasts the streams that wait for it.

**Test.** `TestSlowReadOfAnOmittedEntryOutlastsItsStreams` and `TestCommitWithoutCreditIsRefusedUntilItsLimitEnds`. In one run of `test/repro/delivery/R81-*` no save failed and the slowest delivery took 3.6 s.
The two gateways received 24 MiB, which is each entry once.
