# T300: a forced recovery discarded a healthy shard without saying so

If the survivors of both the control group and a parent shard preceded a split, `cluster force-recover --yes` lost every commit of the child, although the child's nodes were running. The command's help and the runbook said that only the commits of absent nodes are lost. Only the limits of the page on shards had the exception.

The command now refuses, before it changes anything, if a reachable node has applied entries of a group that the surviving map lacks. It names the groups, and `--discard-splits` accepts the loss. `TestForcedRecoveryNamesAHealthyChildBeforeItDiscardsIt` covers it.

The check is conservative, because no log can be applied without a quorum: it also refuses if the split is in an unapplied part of a surviving log, and the flag then loses nothing. It sees nothing if no survivor has applied any map, or if the child's nodes have restarted before they stored any applied entry. The help text covers those cases.

Adopting the child would lose less. It needs the child's voters and range in the recovered map, and a rule that tells it from a child that an earlier recovery gave up. That was not built.

## An attempt at the adoption

It was written later, and did not land, because its test never reached the recovery: with nine metadata nodes, the child did not move to nodes without another group within 3 minutes. The code itself never ran.

The design was this. Between the recovery of the control group and the change of the history, the coordinator asks the leader of each unrouted group for its origin, in the history of the recovered map, and publishes the split of each active one whose ID exceeds that map's version. The parent then applies the cut, as it does for any route that it has lost. A child's record does not name its parent, and the first ID of a range need not belong to it, so the parent is found through the route of a namespace that the child holds. The list ends at the first group that does not answer, which may be the parent of a later one.

Reading also showed a third gap of the refusal: its survey starts from the coordinating node's cached map, which may have the split although no surviving replica does.

**A later attempt.** The adoption of a healthy child by the recovery was written, but the set-up of its test timed out on an overloaded machine, so the code never ran and was not kept. By reading, the refusal also misses a split if the coordinating node has cached a later map than the survivors.

## The fix: the recovery adopts the child

- **Mechanism.** After the control group is back, the coordinator reads its map without a cache. It recovers the unrouted groups that have lost their quorum, and asks each unrouted group for its origin and one namespace, whose route gives the parent.
  The splits travel in the update that starts the new history. Only then are the parents recovered, and they apply the cuts as for any route that they lack. Every step uses replicated state, so an interrupted run can be repeated.
- **Which child is adopted.** One that is active, if its parent has the cut, or has lost its quorum and took part in no forced recovery after the history of the cut. Otherwise the parent has served the range since, and its state is the later one.
  The survivors report their recovery epoch and the history that they have applied in it. If they have applied none, the latest history that any node has seen stands for it.
- **A wrong guess.** The first rule compared the cut with the history of the recovered map. It adopted nothing, because the control leader starts a new history by itself in its first entry after a recovery.
- **A child that is recovered early** must not serve a truncated journal under its former history ID, so a child never records the same ID in two recovery epochs.
- **Tests.** `TestForcedRecoveryAdoptsAChildWhoseSplitTheSurvivorsLack` replaces the test of the refusal, and reads the child's file without `--discard-splits`. `TestAdoptionListsOnlyTheChildrenThatNoParentHasReplaced` covers the rule.
  The script T300 has a child with one survivor, with a quorum, and after a restart of every node.
- **Cost.** A recovery with unrouted groups recovers them one at a time before the routed ones. While a metadata node runs the release of version 4, the refusal above applies instead.
- **By reading.** If two lost children from different histories have the same namespace, the earlier one is adopted. That needs survivors whose disks precede an earlier forced recovery.
