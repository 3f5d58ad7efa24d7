# X145: large saves failed while one link between sites was cut

**Found by** an independent test of the block store.

**Symptom.** The control leader marked one site's storage nodes as down. That site's gateway reached them, but not the leader's site, and 23 to 43% of its saves of 4 MiB failed for as long as the link was cut.

**Cause.** An unreachable node cost more than a node that is down only while it was also suspect, which ends 1 s after a failure. The hedge rounds of a bulk write are further apart, so it tried the unreachable nodes in turn until its deadline.

**Fix.** A node stays unreachable until it answers, and that also applies to a request in flight. Requests no longer find the end of its outage, so a lookup of its partition sends a probe, at most one at a time.
The first hedge round of a bulk write probes all nodes of the partition, so that several unreachable ones are found together.

**Test.** `TestBulkWritesAvoidUnreachableNodesUntilTheyAnswer` in `internal/storage/chain`. The script X145 passed three times on 32 cores, and so did its control. On a machine with a load average near 280, two runs failed; the one whose replies were kept had lost the quorum of its shard.

**What remains.** The first large save after a cut took 7.3 to 9.4 s, which is close to the timeout of 10 s. A connection needs 3 to 5 s to fail, and a node is unreachable 1 s later.

**Cost.** For one round trip after a node's return, writes go to a standby. Speed was not measured.
