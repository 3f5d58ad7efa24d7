# R1: force-recover restarts from a stale replica

Found by an independent test of the operator's tools. The coordinator did not know a node that had joined while it was off, although that node was in `--seeds`. 100 of 100 files were lost.

**Cause.** The command did not pass on its addresses.

**Fix.** The reproduction already passed, because nodes now exchange addresses ([peer-addresses.md](../peer-addresses.md)). That needs one of the two to have a live seed in common with the other.
The request now also carries the caller's addresses and the nodes that answered it, and the coordinator refuses unless it reaches them all.

**Test and cost** are those of [R12](R12-force-recover-overrides-majority.md).
