# Restart recovery and the Raft simulation

## Problem

A metadata node may return with an old disk and cannot detect it. The design gave a two-round rule, checked earlier without
membership changes, log compaction or CheckQuorum. It had to hold with them, in the code that ships.

## Approach

The protocol (`internal/raft/core`) has no goroutines, clock or I/O, so the simulation runs it unchanged, with the real
log on a crashable filesystem. etcd raft draws election timeouts from `crypto/rand`. Followers are therefore never ticked: the
core has its own seeded timer and calls `ForgetLeader` and `Campaign`. A seed costs about 45 ms of CPU.

## A counterexample to the two-round rule

The rule assumes that a candidate at term T has a quorum at T−1, because a PreVote raises its receiver. That raise can itself
be rolled back. With only one faulty disk at a time:

1. A's term runs ahead, through recoveries of another node that reach only A and are interrupted.
2. B grants A's PreVote, rolls back, and recovers from C, D and E, which are at a low term.
3. C grants the PreVote and the vote, rolls back, and recovers from B, D and E. None of them has seen T−1.
4. B, C and E elect a leader below T and commit x.
5. D receives A's delayed vote request. A wins with C's forgotten vote and overwrites x.

This came from trying to prove the rule. 10,000 random seeds had missed it. The script
`TestCandidateCannotWinAfterItsPreVoteQuorumRolledBack` reproduced it on the first try.

| Option | Verdict |
|---|---|
| Fence at H+k | No k is enough: each interrupted recovery adds k to the skew. |
| Crash vectors in votes | Needs incarnation numbers that stay ordered across interrupted recoveries. Not built. |
| Vote only for a candidate that holds this run's PreVote | Chosen. About 20 lines. |

The cost is that exactly the PreVote quorum must vote. Simulated failover was 640 ms at the median and 1.40 s at worst before
(2,500 seeds), and 640 ms and 1.42 s after (5,000 seeds).

## Other departures from the design

- Raft counts a PreVote grant from an earlier round. The core drops it.
- The recovery quorum is a majority of other voters, so four of five while a group has six. Three would intersect every quorum
  of six, but not every quorum of the previous five, which a leader may still use.
- A node with an empty disk answers as an untrusted voter with an empty log. Otherwise one wiped disk during a whole-cluster
  restart would need an operator.
- A damaged log keeps its Raft ID. Its valid prefix is an old disk, which keeps more data than rejoining empty.
- The joining node chooses its Raft ID. A leader's delayed "you are learner 7" could revive a wiped voter.
- Bootstrap also goes through recovery, so repeating it on a wiped node is safe.

## Bugs that the simulation found

None lost a commit. The seed counts are those of the sweep that found each.

| Seeds | Bug | Fix |
|---|---|---|
| 1 of 200 | Truncation passed Raft's applied index after a hash check split an apply batch; panic | One response per task |
| several of 200 | Promoting before removing gave a wiped node two votes; a second wipe stopped the group for good | Remove first on the same node |
| 2 of 30,000 | The first two fixes of that still allowed two votes in a group short of voters | No exception |
| several of 8,000 | A removed learner never timed out, so it ignored later invitations | Learners forget their leader and probe |
| 3 of 30,000 | The removed replica deleted itself and the leader died before the others knew the removal was committed | Tombstones advance the commit index |
| 1 of 1,000 | Two split votes in a row took 2.06 s | Candidates retry before their voters time out |

Review found three more: recovery chased a moving target after each snapshot, a follower with a slow state machine had an
unbounded log, and a restarted leader won its election while still replaying.

## Result

Commit 502897d passed seeds 1 to 100,000 with no violation, panic or failure to converge. They included 14.2 million commits,
8.0 million reads, 540,035 rolled-back disks, 155,382 wiped disks, 656,391 membership changes, 4.3 million truncations,
375,778 snapshots, 178,423 torn writes and 71,966 leaders that stepped down within their term.
Commit cd4b438 passed seeds 100,001 to 220,000, and 82d1959 seeds 1 to 100,000.

## Can the checks fail?

Each mutation ran seeds 1 to 5,000.

| Mutation | Seeds with a violation |
|---|--:|
| No restart recovery | 455, and 2,590 more that panic |
| Recovery copies no log | 540 |
| Recovering replicas count as trusted | 54 |
| Acknowledgements do not wait for the fsync | 42 |
| The second round raises no terms | **0** |

Only the scripted `TestAcknowledgementFromRolledBackDiskCannotComplete` catches the last one. Random schedules are weak on
races that need one message held across a whole recovery, so the scripts are not redundant.

## Changes to the test itself

The fault budget (`isRepaired`, `hasFullMembership`) and three scripts were edited after failures that their author attributed to the
test. The final versions, but not the failing runs, were then read by a model that had not written them. The budget counts a node as faulty until its recovery is durable,
which is the promised limit of two faults at a time. The scripts for M1, M2, M3, M5 and M6 assert that they fail without restart recovery.
