# Two processes under one replica ID

## Problem

A copy of a metadata node's disk, started at another address, recovered under the original's replica ID. Peers switched to whichever
address had sent last. The leader then sent the original a commit index that only the copy had acknowledged, and the original
panicked. `TestCopyOfRunningNodeIsRefused` reproduced that on 596f63c. A worse schedule loses data: E pauses; A, B and E's copy
commit x; E resumes and elects C with D.

## Options

| Option | Verdict |
|---|---|
| Refuse the newcomer while the original answers | Kept, but only for admission. A paused original does not answer. |
| The recovery quorum rejects the older process | Not enough. The quorum may be A, B and C, and the candidate D. D never registered the copy, and counts the votes of C and the old E. |
| A new replica ID at every restart | Needs a membership change, and so a quorum, which a restart of all voters lacks. |
| Every message carries the newest known incarnation of each replica | Chosen. C's vote tells D of the copy before D counts it. |

An incarnation is the recovery's fence term and 28 random bits. The vector is stored in the Raft log, which became version 2:
after a restart of the other voters, nothing else would order the two processes. It holds at most 12 entries of 16 bytes.
The cost of those bytes was not measured.

Three rules follow from the vector:

- Raft cannot forget one vote or acknowledgement. A leader or candidate that has counted one from a superseded process in this term raises its term.
  Doing so at every new incarnation would add an election to each ordinary restart.
- A follower ignores a heartbeat whose sender does not know its incarnation, because the commit index may rest on the other process.
- A superseded process recovers again instead of exiting. An interrupted recovery can leave a higher incarnation on one voter with no second process.
  A refused process does not exit either: in a partial partition each of the two could be refused by some peer.

## Evidence

`core.Options.IgnoreIncarnations` is the deliberate defect. With it, seed 153 applies two entries at one index, and
`TestSupersededProcessCannotCompleteAnElection` breaks a promise on each of its five seeds.

`TestVoteFromRolledBackDiskIsNotCastTwice` waited until A won with the vote that B had forgotten. A now discards that vote, so the
script runs for a second instead. It still finds two leaders of one term when restart recovery is skipped.

The simulation counts a node and its copy as one node with lost data, until one of them is gone and the other holds the newest incarnation.

Random schedules are weak on the single rules. Each mutation below passed seeds 1 to 1,000, and only its script fails.

| Mutation | Script |
|---|---|
| A leader keeps what it has counted | `TestSupersededProcessCannotCompleteACommit` |
| Messages of a superseded process are accepted | `TestDelayedVoteOfSupersededProcessIsIgnored` |
| A declaration covers any silent voter, or counts beside an empty one | `TestRecoveryAcceptsNoSecondMissingVoter` |

Commit 40abd39 passed seeds 1 to 100,000 in 11 minutes on 8 threads. They included 11.0 million commits, 64,048 clones, 170,671 moved nodes,
47,361 declarations that a waiting recovery accepted, and 24,984 forced recoveries.
