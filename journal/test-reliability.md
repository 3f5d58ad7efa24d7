# Making CI reliable and faster

## Problem

One intermittent failure rejected a change, and three earlier ones had no known cause. CI took 15 minutes on 32 cores, and had never run on two.

## Method

The test binaries ran repeatedly with `-race -tags faults` on separate VMs: three packages with four tests each on 8 cores, which is three times CI's load per core, and one or two packages on 2 cores.
Each failure was traced to its cause. None was answered with a longer limit or another seed.

| Failure | Cause | Change |
|---|---|---|
| `TestEditDuringARebalanceCopiesNoEarlierBlock` | The test. A pin also copies a block when a member answers after the hedge delay. One member paused for 1.5 s caused 1,171 copies without any move, and none with a hedge delay of 10 s | The test sets that delay, and still requires no copy |
| Two `gc.run` audit events for one epoch, in `test/independent` | The checker. The nodes' logs had 18 jobs for the 18 events: an interrupted request's job continues, and two jobs can start in one epoch | Every request is retried under its key, so the log must match the answers exactly. Before, any number of unacknowledged events passed |
| `test/repairsim` was killed on a VM with 32 GiB | The race detector's memory | See below |
| `force-recover` asked to be repeated | The system. A leader keeps its role for a moment after it loses its quorum, and the command took that for a live group. Running it at once with `--seeds` failed 2 of 2 times | Fixed, with that test |
| `test/syncsim`, seed 25: a device without a user committed a conflict copy | The system, after a crash during the update of a package. It failed 2 of 2 times on two busy cores with `-race`, and 0 of 300 without | 149c0d7 no longer saves the state without directory identities before a replacement, which made a crash look like a local change. At d802ee5 the seed passed 5 of 5 runs on two cores with `-race`, without added load |
| `test/repair` once exceeded 240 s | The package takes 250 s on an idle machine | None |
| Extra dials while all storage was paused | **Not reproduced** in 24 runs on two overloaded cores. By design, a device dials another gateway after 1.2 s without a heartbeat, and it then also left after two 503s. The load average was above 100 at the time | None |

The sleeps in `test/httpapi` were examined one by one. One guessed when a held heartbeat is answered, and became an account change, which answers it at once.
The others are the documented bounds of a revocation. The test lets the bound elapse and then asserts once; polling instead would accept any delay.

The short chaos run now enforces P7, less the longest scheduling delay of the test process. It passed 10 of 10 runs on two cores with `-race`.

`TestRevocationIsNotAcknowledgedWhileAPartitionedShardAcceptsTheDevice` failed once at 69d6f50, at a load average of 325 on 32 cores: a gateway had no answer from its shard for 2 s, and refused a save with 503.
The logs show stalls and no election. CPU starvation is the likely cause, but is not proven: 40 further runs at load averages of 100 to 300 passed. The test is unchanged.
Two later runs of that topology saved continuously through both partitions: all 2,196 saves succeeded, the slowest in 40 ms. Pausing the gateway for 2.5 s, or delaying the voters' fsyncs by as much,
gave no 503 either. Pausing the shard's voters for 2.5 s gave exactly that 503 in both runs. So it is the intended answer to a shard whose processes do not run, and the partitions do not cause it.

The `skip-restart-recovery` case of `TestDeliberateDefectIsDetected` failed once at 44978c6. The checker reported 163 violations, but none of P6.
That defect makes replicas diverge, so the final journal was probably read from one that had kept the lost entries. Without a P6 violation, the case now requires a cursor beyond the end of the journal, which shows the same loss.

## Time

| Change | Gain by itself |
|---|---|
| The repair and Raft simulations run without the race detector, because each seed has one thread | From over 720 to 100 CPU seconds, and from 290 to 55 |
| The `skip-restart-recovery` case waits 60 s instead of 180 s for a cluster that cannot recover | `test/chaos` from 330 s to about 210 s |
| Eight packages of cluster tests at once instead of four, the slowest first. A package uses two to three cores | Not measured separately |
| Lint runs beside the unit tests, and the browser tests beside the cluster tests | Not measured separately |

Running all targets at once was rejected: compilation and lint use every core, and the tests with time bounds would start beside them.

## Two cores

With the race detector and one test at a time, every package passed on two cores, but the cluster tests took 66 minutes, and compilation and the other checks come on top.

**A wrong guess:** `test/sync` used a third of the CPU time, so two packages at once should halve the total. Instead `test/sync` went from 560 s to 890 s and `test/repair` from 435 s to 1,180 s,
and in each a save timed out at a load average of up to 47. Below four CPUs the cluster tests now run one package at a time, without the race detector. A complete two-core run of this arrangement has not been timed.

At d802ee5, `.ci/run` passed in 7 min 39 s on 32 cores with cold caches.

## Eight cores

CI moved to eight cores, where the Makefile ran one cluster test at a time. Such a test mostly waits, so four packages now run at once, with two tests each. The 16 largest packages used about 8,600 CPU seconds.

| Failure | Cause | Change |
|---|---|---|
| X280's expected failure | It was listed as a refused save, and on a fast machine the save was only late | The bug is fixed |
| `TestConcurrentBackupsWithoutALockAreBothWhole` | The system: [X700](bugs/X700-pack-in-two-indexes-fails-every-backup.md) | Fixed |
| `TestAlertsAndDashboardUseMetricsThatDevicesCannotRead` | The test. It required the cluster's metrics in one scrape, which only a leader with a current status exports, and the log shows elections just before it | It waits for a scrape that has them all |
| `TestPromisesHoldUnderFaults` (P7) and `TestUnequalDisksFillEvenlyAndNewNodesRelieveThem` | Other programs took most of the CPU time: the first test's own process was stalled for 6 of its 17 minutes | None. Both passed with priority |
| `TestPagesStateTheTruth` | A new step stayed on the route that the next one opens, so the page never changed | The step leaves that route |

On eight cores that other programs also used, the unit tests, simulations and lint took 13 minutes, the cluster tests 34, and the expected failures 7.

`make test-regressions` does not fit beside that, so it ran at 5e485b41 in six shares, on six machines with eight cores. 1,053 of 1,068 runs passed. These scripts failed:

| Script | Cause |
|---|---|
| X821, X822 | They were open bugs at that commit |
| C13 | Unknown: [X701](bugs/X701-no-alarm-for-absent-disks.md) |
| T21, K27 | They expected cluster version 4, and a merge that the browser now refuses. Both are corrected, and pass |
| T400 | Its drive now shows a symlink to the synced directory, so `mv` refuses "the same file". It passes on 7b4767fc. **The script still needs another way to get a second copy** |
| U7, U8, D64, D68, X271, C27 | Not run: the machines lacked `prometheus`, exfat-fuse 1.4.0, `mergerfs`, LibreOffice, or a ninth core |

## 10,000 seeds at d802ee5

`test/mountsim` passed seeds 0 to 9,999. `test/syncsim` **failed six** of seeds 1 to 10,000, and each failed again in 5 of 5 replays. CI runs only the first 40.

| Seed | Test | Failure |
|--:|---|---|
| 260 | `TestDevicesThatOmitPathsMirrorTheRestAndCommitNothing` | A device stays `pending`, with a directory where the server has a file |
| 1902, 4717 | The same | A device without a user commits |
| 1379 | `TestRandomOperationsWithOmittedPathsLoseNoContent` | Content that a user moved is on no disk once the exclusions are removed. It had been committed as an earlier revision |
| 1551 | `TestRandomOperationsReachASyncedSubdirectory` | A device without a user commits |
| 7169 | `TestRandomOperationsOfOneUserAreReproducedExactly` | The only writer's newer content becomes the conflict copy, and an older one takes its path |

Replay one with `go test ./test/syncsim -run TEST -first-seed SEED -seeds 1`.

8589bf8 fixes two of them. The other four still failed at that commit.

- **7169:** a known file that was moved onto another had a past revision's content and an older mtime, so it passed for a restored backup. Such a move is no longer evidence of one.
- **1379:** a past revision at a formerly excluded path passed for a download. A file that was never synced now counts as one only if this device has committed no later revision.
  The cost: an old copy of one's own file, restored without the client's state, becomes a conflict copy instead of being updated.

Seed 260: a directory was moved before an entry had left a subdirectory that the move excluded. Scans then omitted both, and they blocked the directory's deletion. The planner now orders such entries before the move.

Seed 1551: a rebind gave a directory to another node and lost its pending fsync. A power cut restored a deleted child, which was uploaded as new. The pending fsync now follows the directory.

Seeds 1902 and 4717: the client put an entry in a directory whose remote move it had not yet applied, at a local path that is excluded, and crashed. The next scan ignored the entry, which later passed for a user's.
A scan now includes an entry that the server has at an included path beneath such a directory.

An independent check found that wider assertion weaker: it still passed with all P6 reporting disabled. The checker was what was wrong.
A `future_cursor` refusal within one history means that the journal lost a delivered entry, so the load generator now reports it as P6, and the original assertion is back.
