# C9: one shard without a quorum breaks all names and the cluster page

Found by a review. Already fixed: see [namespace-names.md](../namespace-names.md), `TestNamesResolveWhileAnotherShardHasNoQuorum` and `TestClusterPageOpensWhileAShardHasNoQuorum`.
