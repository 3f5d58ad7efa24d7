# U30: the drain of a metadata node never ended when the only spare was dead

**Found by** an independent test of the operator's tools.

**Symptom.** `node remove` and `node drain --wait` did not return, and the cluster was `healthy`.

**Cause.** The check of a drain counted the domains of dead metadata nodes. The `unplaced` alarm covered only partitions.

**Fix.** The drain is refused unless the planner can replace the node in every group. A draining voter that stays in a group raises `unplaced`.

**Tests.** `TestDrainOfAVoterNeedsASpareThatIsUp`, and `test/repro/metadata/U30-*`.

**Cost.** A drain cannot be queued while the spare is down.
