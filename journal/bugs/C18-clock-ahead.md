# C18: a clock that is a year ahead has lasting effects

Found by an independent test of the cluster. Already fixed: see [cluster-time.md](../cluster-time.md) and `test/clock`. Both reproductions pass.
