# R19: two overlapping bootstraps left a cluster that never formed

Found by an independent test of the recovery fixes, in 4 of 60 attempts.

**Cause.** Each run sent its own random lineage to all control voters in parallel. They adopted different ones, and every later run refused their data.

**Fix.** A bootstrap or restore first creates the control group on the voter with the lowest ID. The run that loses there touches no other node.
That alone failed the test with seven nodes, because the voters depended on the order of `--seeds`. The plan now sorts the nodes, which a resumed attempt needs too.

**Test.** `TestConcurrentBootstrapsGiveAllNodesOneLineage`. **Cost.** None.
