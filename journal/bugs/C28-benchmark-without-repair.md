# The benchmark met its SLO with an unrepaired node

Found by a review of the release. The report ignored a repair that never ended, and counted the dead disk as a copy.

The work that followed 596f63c had already fixed it. A run with a killed storage node and `repair.out_delay=1h` reports that the node was not repaired, and misses the SLO.
