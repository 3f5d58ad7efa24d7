# U31: `node remove` discarded the voters that a shard waited for

**Found by** an independent test of the operator's tools. A shard had lost its quorum, and the control group had not. The removed nodes could not start again, even if they held its last replicas.

**Cause.** The removal of a metadata node checked only the number of domains. Status also omitted a removed node that a replica waited for, and said "wait for an election".

**Fix.** Without `--force`, the removal is refused while a group without a leader names the node, or no replica of that group answers. Status names every node that a replica waits for.

**Not changed.** After `--destroyed` without a spare, a restart of all voters waits for that node again, until the command is repeated. Counting every removed voter as empty would let a recovery do without two answers. [X251](X251-restart-waits-for-a-destroyed-voter.md) later fixed it in another way.

**Tests.** `TestRemovalOfAVoterOfALeaderlessShardIsRefused` and `test/repro/metadata/U31-*`. **Cost.** A removal during an election of one of the node's groups must be repeated.
