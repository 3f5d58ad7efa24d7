# Splitting a shard while saves continue

**Problem.** The shard count was fixed, so doubling the metadata nodes gave a busy shard 0.94 times its rate. A split must move namespaces without failing a save, and pause them for at most 1 s.
It also changes the set of shards beneath garbage collection, where a missed reference deletes a live block. [The manual](../docs/contributors/shard-splits.md) describes the result.

## Choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Where the range goes | A new, empty group | In place: each group has its own key prefix, and block references interleave namespaces. An existing group: it would have to merge fences and generations of idempotency records |
| What the copy reads | A new snapshot for each chunk, and a log of changed keys | One long snapshot: it is lost with its leader, and pins old tables. A log of commands: the child would need the parent's state at each one |
| What makes the cut safe | A comparison of change numbers | The freeze: safety would then depend on a timeout. The freeze only lets the comparison succeed |
| How a freeze ends | By the time in later entries | A command: a failed leader would leave the range frozen until its successor's driver ran |
| Expiry and erasure in a freeze | Refused | Skipping the range: `FinishPurges` would report success while the range had a pending purge |
| Hiding the parent's copy | One reader that seeks past it, under every shard-wide scan | A check in each of eight scans |
| The parent after a forced recovery | It reads the child's status in the new history | Resetting the child, as first designed: the child's history check already refuses earlier drivers, and a new attempt resets it anyway |
| When to prune | Once all voters of the child are active | Also waiting for all voters of the parent and the control group: the parent's record is permanent, and a survivor without the cut still has the data. The simulation agrees |

## The simulation

It runs the real state machine, driver, coordinator, map edits and client, at about 0.4 s for each seed of 12,000 steps. Three seeds gave identical traces in three runs each.
Its checker knows no key prefix: it finds a namespace's keys by their random ID, so it also notices a prefix that is classified wrongly.

The first 30 seeds passed. Within 250 seeds, each of five longer runs failed. One cause was in the checker. The other two were wrong answers after a restore or a forced recovery:

1. The client chose a shard by the old history's routes, was refused, and retried there with the new history ID. The former child answered with its outdated copy, or that the namespace did not exist.
   A request now uses the routes and the ID of one history.
2. The group of a lost split was emptied and reused. A second recovery returned it to its earlier state, in which it was active, and it served that under the new route.
   Stating the split ID in each request would have fixed this case, but not feeds or the rebuilding of routes. Groups are no longer reused, which also removed the only rule that emptied an active shard.

After that, 4,000 seeds passed: 24,134 cuts, 10,351 splits of children, 14,501 forced recoveries, 5,284 entries that repeated lost cuts, 1,297 copies that restarted after the cut, 2,195 restores,
19,362 leader changes in a split, 180,307 sweeps, 88,933 backups during a split and 20,124 retries in another shard.

`scripts/check-split-mutations` removes each rule. The seeds are those of the first runs, and change with the simulation.

| Mutation | First failing seed | Violation |
|---|--:|---|
| `commands-ignore-ownership` | 1 | A shard executed a command that it does not serve |
| `queries-ignore-ownership` | 1 | A shard serves a wrong state |
| `importing-child-answers` | 12 | A backup lacks a commit or repeats a namespace |
| `coverage-is-ignored` | 1 | A list lacks a commit or repeats a namespace |
| `exports-ignore-coverage` | 1 | A backup lacks a commit or repeats a namespace |
| `exports-ignore-ownership` | 1 | A backup lacks a commit or repeats a namespace |
| `scans-include-moved-keys` | 1 | A list lacks a commit or repeats a namespace |
| `erasure-includes-moved-keys` | 38 | A child differs from its parent at the cut |
| `cut-with-backlog` | 11 | A child differs from its parent at the cut |
| `steps-ignore-attempt` | 113 | A split does not end |
| `fence-is-not-inherited` | 4 | A referenced block was swept |
| `fence-from-freeze` | 4 | A referenced block was swept |
| `age-is-not-inherited` | 3 | A retry has another result |
| `history-numbers-are-not-inherited` | 1 | A child reports other forks than its parent |
| `pending-purges-are-not-inherited` | 5 | A purged block can be claimed |
| `idempotency-is-not-copied` | 2 | A retry has another result |
| `idempotency-is-not-logged` | 1 | A retry has another result |
| `account-version-is-not-copied` | 3 | An account version is missing |
| `lost-blocks-are-not-copied` | 3 | A lost block is not recorded |
| `role-versions-are-not-copied` | 1 | A child differs from its parent at the cut |
| `chunks-ignore-position` | 2 | A child differs from its parent at the cut |
| `chunks-ignore-attempt` | None of 1,000 | A scripted test fails |
| `chunks-omit-deletions` | 1 | A child differs from its parent at the cut |
| `references-are-merged` | 1 | A child differs from its parent at the cut |
| `reset-keeps-keys` | 11 | A child differs from its parent at the cut |
| `reset-empties-active-child` | None of 1,000 | A scripted test fails |
| `reset-ignores-attempt` | None of 1,000 | A scripted test fails |
| `routes-outlive-history` | None of 1,000 | A scripted test fails |
| `history-keeps-uncut-split` | 15 | A child reports other forks than its parent |
| `activation-before-cut` | 1 | A child is active before the cut |
| `pruning-ignores-voters` | 25 | The map routes a namespace to no serving shard |
| `child-ignores-history` | 335 | A shard serves a wrong state |
| `history-keeps-attempt` | 13 | A split does not end |
| `published-cuts-are-not-adopted` | 1 | A shard serves a wrong state |
| `active-child-is-not-adopted` | 9 | A shard serves a wrong state |
| `scans-ignore-history` | 11 | A referenced block was swept |

A wrong guess: merely accepting a cut with a backlog passed 600 seeds. The driver goes on copying after the cut, and the activation compares change numbers too, so that check bounds only the pause. The mutation now also drops the backlog.
Raft, the block store and the gateway's feeds are models, so the simulation says little about them. `test/resharding`, the chaos test and `test/independent` cover those on real processes.

## An import outran the copy

The first driver froze the range for half of the time once its backlog stopped shrinking. With four writers that each committed 1,000 files at a time, a split had not ended when the run was stopped after 200 s.
That rule applied only after the scan by key, and an import appends keys ahead of the scan's cursor. Halving an unknown rate also guarantees nothing.

| Option | Result |
|---|---|
| Longer freezes | Not built. Every small save in the range would wait 500 ms again and again |
| A rate limit in the state machine, with `frozen` refusals | Not built. Writers would compete by retrying, in no order |
| Several chunks in flight | Not built. It raises the copy's rate, and still guarantees nothing |
| Credit in the leader's admission queue: half a chunk for each copied chunk | Chosen. The same split ended in 13 s. Commands keep their fair order, and the credit lapses after 500 ms without a chunk |

## Measurements

`BenchmarkLargeSplit`, with five voters and 32 writers of small files in the moved namespace and 4 in a neighbour. No save failed.
These are single runs on a 32-core machine at a load average of 50 to 130.

| Namespace | Split | Moved: p50, p99, slowest | Neighbour: p50, p99, slowest | Moved, before the split |
|---|--:|--:|--:|--:|
| 500,000 files, without the throttle | 7.9 s | 24, 51, 117 ms | 23, 51, 91 ms | 19, 46, 54 ms |
| 100,000 files and a running import | 13.1 s | 50, 195, 337 ms | 11, 52, 136 ms | 30, 74, 113 ms |

The copy has one chunk in flight, so it waits for a Raft round and the child's apply in turn. Its rate has no target, and was not optimized.
A failure of a leader between the cut and the activation adds an election of 0.7 to 1 s, and so can exceed the 1 s target.
