# C101: a pause of 0.7 s stopped a shard's feed for 5 s

**Found by** the variant `followers` of [H24](H24-one-stall-counts-as-repeated.md), which failed 5 of 8 runs.

**Symptom.** Uploads were refused from 6 s after the pause. A log of the feed showed no confirmation for 5 s, also in runs that passed.

**Cause.** After the pause all five replicas had a backoff of 5 s. The gateway also tries metadata nodes that have no replica of the shard. Their refusal caused no backoff, so it asked only them. The next confirmation was then the second late one, and lowered the gate if it came within 5 s of the first.

**Fix.** Such a node answers `Unavailable`, as it does for queries. All candidates then take turns.

**Test.** `TestNodeWithoutAReplicaDoesNotKeepAFeedFromItsReplicas`.

**Wrong guess.** An election after the pause, followed by a transfer to the preferred leader.

**Cost.** A node that has just received a replica is avoided for up to 5 s while another replica serves the feed.
