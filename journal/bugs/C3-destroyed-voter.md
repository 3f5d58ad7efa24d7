# C3: one destroyed voter needs a forced recovery

Found by an independent test of the cluster. Already fixed by `node remove --destroyed`: see [lost-quorum.md](../lost-quorum.md) and `test/replication/lost_quorum_test.go`. The reproduction passes.
