# R20: R2 remained in a cluster that version 0.1.0 had restored

Found by an independent test of the recovery fixes. After the upgrade, one node started with its disk from before the restore, and up to 336 of 1,536 acknowledged files gave 404.

**Cause.** Format version 1 has lineage 0 before and after a restore, so Raft compared unrelated logs, as in [R2](R2-old-disk-after-restore.md).

**Fix.** Version 1 did record two facts in every group: the progress of the import, and the history ID. A node with lineage 0 reads them from its states and logs before it starts Raft.
If its groups were imported, it stores a lineage derived from the newest history ID. That supersedes a bootstrap, and differs between two restores.
The control leader copies it into the map. It also raises the history number to the clock's, because the old disk may have seen forced recoveries after the backup.

| Option | Why not |
|---|---|
| A random lineage, committed through Raft after the upgrade | The old disk may take part in that commit |
| Derive it from the backup's ID | Two restores of one backup would share it |
| Derive it for clusters that were never restored | They have no such disk, and a node that missed a forced recovery would be isolated |
| Order two derived lineages by history number | An old disk can have the higher number, and would displace the current data |

**Tests.** `TestUpgradeSeparatesTwoRestoresOfOneBackup`, `TestNodeWithoutAControlReplicaDerivesItsLineageFromAShard`.

**Cost.** A field in the applied state of version 3. Two derived lineages have no order, so a disk from an earlier restore by 0.1.0 stays isolated, with an alarm, until the operator empties it.
A node that has only tombstones at the upgrade moves them aside, with an alarm.
