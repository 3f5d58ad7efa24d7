# H33: concurrent listings made every gateway count as isolated

**Found by** an independent test of the metadata service. 100 devices each read one page of 10,000 entries, with 100 Mbit/s to each gateway. 86 listings failed for 30 s, and saves in another namespace took 12 to 22 s.

**Cause.** The replies shared one connection with feeds, commits and probes. The late feed canceled the requests, whose replies were still sent, and the retries queued behind them.

**Fix.** A gateway reads listings of over 100 entries on a second connection. In two runs all listings then ended in 8 s, and no save or delivery took 0.1 s.

**Tests.** `TestLargeListingsHaveTheirOwnConnection` and `test/repro/delivery/H33-*`.

**Cost.** One more connection to each metadata node. Pages of the journal stay on the first, because deliveries need them; many concurrent ones were not measured.
