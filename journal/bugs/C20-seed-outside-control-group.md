# C20: no seed is a voter of the control group

Found by an independent test of topology changes. Already fixed: see [peer-addresses.md](../peer-addresses.md) and `test/replication/addresses_test.go`. The reproduction passes.
