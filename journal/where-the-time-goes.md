# Where a save's time goes on 400 storage nodes

## Questions for separate machines

On one machine, `peak` has 10 storage nodes, 5 metadata nodes and a loopback network, and the devices compete with the servers for its cores. It cannot answer these.

1. 247be6d had a p99 of 319 ms at 9,000 saves/s on 400 storage nodes, with no machine above 60% busy. In which phase do saves wait, and for what?
2. Does the scheduler hold the SLO at 18,000 saves/s, and which role limits the rate?
3. Do gateways still send devices to each other without a fault (W4)?

The smallest cluster that answers them is the target's own: the cost per save grows with the numbers of gateways, shards and storage nodes.
