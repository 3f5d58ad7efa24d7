# R3: a machine that was off during a restore erases the restored groups

Found by independent tests of the operator's tools and by a review. The machine booted with its old disk, and all five restored replicas of several groups deleted themselves.

**Cause.** It answered an invitation with its old membership. That had a higher version or epoch, which counted as proof of removal.

**Fix, test and cost** are those of [R2](R2-old-disk-after-restore.md): a membership of another lineage never reaches a replica.
