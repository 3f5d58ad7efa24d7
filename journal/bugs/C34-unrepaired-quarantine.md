# `healthy` with corrupt copies that repair could not replace

**Found by** an independent test of recorded client histories.

**Symptom.** Two full nodes quarantined the same blocks, which kept one copy.

**Cause.** A quarantine changed nothing in the cluster map.

**Fix.** A node reports the partitions in which a quarantined copy is still absent after 3 s. Its disk then counts as lost in them, under a new version, so the counts, the alarms,
the checks of `node remove` and the replacement of full members all apply. Until the report, the node does not confirm health.

**Tests.** `TestClusterIsUnhealthyWhileFullMembersCannotReplaceCorruptCopies`.

**Rejected.** Only withdrawing the member from `Reconciled`: the count of copies would have stayed at three.

**Cost.** Damage to different blocks counts as if it were to the same one. The new version defers the garbage of that partition by one cycle.

**The script's setup.** It often failed with "fsck found no corrupt copy". Stack traces of the quarantines showed that compaction, which a full node starts at whole seconds,
had read the damaged copies first. `fsck` then reported their blocks as under-replicated, because `corrupt_copies` counts only what the check itself quarantines.
The script now damages the copies just after a whole second. Its assertions are unchanged.
With spare nodes, placement now replaces the full members within the observation, so that run no longer reaches the unrepaired state. A variant with three nodes does, and fails unless it has.
