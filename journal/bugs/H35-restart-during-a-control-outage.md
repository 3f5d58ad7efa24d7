# H35: a restart during an outage of the control group stops saves (open)

**Found by** an independent test of the metadata service, with ten metadata nodes. Nothing is lost, and saves resume with the control group.

**Cause.** A restarted storage node serves only after its registration. A restarted metadata node has no account changes, so its answer does not renew a gateway's account lease.

No fix was built. Each small one breaks a stronger promise:

| Option | What it breaks |
|---|---|
| A storage node takes its map from a peer | That map's GC epoch may be below that of pins which the node gave before its restart. The registration also reports an old or empty disk, whose copies would otherwise count |
| Count the answer of a restarted metadata node | It may have confirmed a revocation that it has forgotten, so a gateway in a partition would accept the revoked token |
| That node reads the changes from its peers first | Those that it reaches may be the ones that never had the revocation |

A fix needs the map and the confirmed account version on each node's disk, and a rule for a disk that was rolled back.

**Test.** `test/repro/metadata/H35-*`, which is expected to fail.
