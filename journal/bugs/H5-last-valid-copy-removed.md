# A stopped node with the only valid copy was removed without `--force`

**Found by** an independent test of recorded client histories.

**Symptom.** One member was destroyed, one had bit rot and one was stopped. `node remove` accepted the stopped one. If the second had restarted, the cluster was also `healthy`.

**Cause.** The new members reconciled with the corrupt one, which cleared the list of unmerged disks. A removal ignored suspect partitions, and the scan after a crash dropped corrupt records silently.

**Fix.** A holder of a suspect partition is not removed without `--force`. The partition stays suspect while a block has no copy and a holder does not answer.
A scan that skips anything makes the node's partitions suspect before it serves repair. While a holder is down, a node reports a quarantine before it answers a peer's reconciliation.

**Tests.** `TestStoppedNodeWithTheOnlyValidCopyIsNotRemoved`.

**Cost.** A torn write looks like a corrupt last record, so a power loss can cause a quick check of that node's partitions.
