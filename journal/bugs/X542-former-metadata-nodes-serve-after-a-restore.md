# X542: former metadata nodes served beside a restored cluster

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a restore onto new IDs and addresses, the former metadata nodes started again. Their gateway acknowledged a move, and accepted a revoked device.
- **Cause.** Nobody calls those nodes, so they never see the later lineage, and the storage nodes refused only writes of blocks.
- **Fix.** A gateway asks up to nine storage nodes for their history before it serves, and each second those that its map does not list as up. It answers 503 while two have a later one. The former nodes still run and keep their data, and a former gateway that reaches no storage node still serves.
- **Tests.** `TestGatewayDoesNotServeAHistoryThatStorageNodesHaveLeft`, and the script X542.
- **Cost.** A starting gateway waits up to 1 s for a silent storage node.
