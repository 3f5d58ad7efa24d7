# A corrected domain made two lost copies count as one

**Found by** an independent test of recorded client histories.

**Symptom.** With no live copy the cluster was `healthy`, and `node remove` dropped the last holder.

**Cause.** Absent disks were counted by their current domains, although blocks were written by the earlier ones.

**Fix.** A partition lists its relabeled holders. Each counts as a domain of its own while absent, until members in distinct domains have reconciled.

**Tests.** `TestCopiesThatShareADomainAfterItsCorrectionCountSeparatelyWhenLost`.

**Rejected.** Counting a relabeled disk as lost: renaming three racks would raise `last_copy` without a fault.

**Cost.** One more field of a partition in format version 2.
