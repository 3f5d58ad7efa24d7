# R81: large entries in several shards stop saves on slow links (open)

**Found by** an independent test of the fix for [H31](H31-large-entry-stopped-feed.md), in one run.

**Symptom.** Four watched namespaces each got a commit of 3 MB at once, on links of 20 Mbit/s. All 16 saves of the next 40 s exceeded their timeout of 2 s, and the cluster was `healthy`.

**Suspected cause.** Only the message that is being read is completed, so the feeds of the other shards keep restarting.

**No fix has been tried.**

**Test.** `test/repro/delivery/R81-*`, expected to fail.
