# C21: a cloned metadata node, and a wrong domain label

Found by an independent test of topology changes. Already fixed: see [replica-incarnations.md](../replica-incarnations.md) and `internal/raft/simulation/clone_test.go`. Both reproductions pass.
