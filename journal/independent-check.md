# Independent check of the promises

## Problem

The other fault tests were written with the implementation and share its SDK, so they can share its wrong assumptions.
`test/independent` was written from the README, `docs/` and `api/openapi.yaml`, without reading the code or its tests.
Its HTTP part imports nothing from this module. Later parts use the SDK, the CLI and the fault injection of a `-tags faults` build.
`test/independent/doc.go` has the commands.

## What the product promises

| Promise | Check |
|---|---|
| P1. An acknowledged commit has its blocks in three domains | All processes are killed under load, and the storage files are searched for a marker from the first block of every acknowledged save. No save is acknowledged while only two domains run. `fsck` passes at the end |
| P2. Revisions read back exactly with two copies lost | Every read is compared by SHA-256. Two domains are emptied at once. On one machine the final read-back runs with two domains stopped |
| P3. A stale base is a conflict | Replay of the journal: each applied base was current, and each conflict names a revision that was current during the request |
| P4. No revision is replaced, and all stay retrievable | Acknowledged writes and journal entries match one to one. Each is read by path and seq after the last fault |
| P5. One order, no gaps, no cursor regression | Each watcher receives 1, 2, 3 and so on across reconnections. The order respects real time |
| P6. No acknowledged commit is lost | Every acknowledged or delivered entry is in the final journal, unchanged |
| P7. Delivery within 5 s | Time from the first moment at which any device knew of the entry, with `-max-delay 5s`. Deliberate quorum loss is exempt. Every watcher also follows a namespace with up to two purges a second |
| Reads are linearizable | Each current read returns a revision that was current during the request |
| A 4xx changes nothing; a retry returns the original result | 5% of writes get a timeout of 0 to 20 ms and are resolved only after the load. 10% are repeated then |
| GC with zero grace and trash periods is safe | Cycles run throughout, and one save in eight reuses the content of a refused write |
| Nodes rejoin with empty or old disks, unaided | The cluster must become healthy, and the next fault starts as soon as it says so |
| A path and base revision never match another entry | Under faults, directories are swapped at two depths. Every older base of another file or directory must give 412 to a put, delete, move, copy or restore |
| A purge is permanent, and copies keep their content | Under faults, each revision gives 410 at once and after the load, and a copy reads back |
| Membership changes are linearizable | Under faults, every gateway refuses a viewer's writes, a member just removed, and a device revoked before the load |
| A revocation is acknowledged only when it is enforced | Under faults, a device whose token every gateway has cached is revoked about once a second. Every gateway is polled for 10 s after the 204. An acceptance is logged, and fails the run after 5 s |
| A stream that starts after a purge gets tombstones | Under faults, each gateway streams an entry before its purge and again after it |
| `gc run` erases purged content unless it reports deferred partitions or skipped nodes | The storage files are searched for the markers of files purged before such a cycle |
| Damaged `identity.json` and `credentials.pem` need no operator | On all nodes at once they are deleted, truncated or corrupted, and the whole cluster restarts |
| Standbys cover two dead storage nodes | On one machine, writes that start during the failure finish within 3 s |
| Every acknowledged action is in the audit log exactly once | Under faults, the client records each creation of a user, device or link, revocation, member change, broken lock, purge, setting and GC cycle. The final log must hold exactly those events, and member events in their order. One probe cancels each first attempt after 0 to 20 ms and retries at another gateway. Only an attempt with an unknown outcome and no key may add an event |
| A retry adds no audit event; a foreign history ID is refused | `interface_test.go`, which also reuses the keys of members, links and invitations |
| Status codes, ranges, cursors, exit codes, `cluster.json`, purge | `interface_test.go` |
| Roles, revocation, share links; a hash grants nothing | `access_test.go`, on each gateway |
| Sync loses no save, shows conflicts, obeys locks and holds mass deletions | By hand, below |
| Deployment, runbook, backup and restore, Debian package | By hand, below |

Not checked here: the browser interface and its keyboard focus, the shares of `gateway.max_requests` per user and namespace, the election times other than through P7,
the number of repetitions in a GC cycle, audit events of node changes, backups and forced recovery, OpenID Connect, the 7-day retention of keys, failed fsyncs, size limits, throughput targets,
and the systemd units (the machine had no running systemd).

## Design

A generic linearizability search is unnecessary, because the journal states the order. The checker replays that order and tests every
reply against it. One process runs all devices, so all times come from one monotonic clock.
Parsing segment files would check every block for P1, but it would copy the implementation's format. Markers need no format.

`TestCheckerDetectsDoctoredRecords` alters a valid record in 30 ways. The short run was also pointed at a `-tags faults` build with `TESSERA_DEFECTS`:

| Defect | Result |
|---|---|
| `skip-base-check` | 49 violations of P3 |
| `acknowledge-two-copies` | 103 of P1, 413 of P4 |
| `drop-watch-event` | 306 of P5 |
| `skip-restart-recovery` | Fails, but only because the cluster never becomes healthy after the stale majority |
| `skip-gc-fence` | **Not detected.** A client cannot hold a commit between its pin and its proposal. `test/chaos` can |

## Profiles: the drive, caches, streaming, splits, sites, upgrades and restores

The check covered saves, sync and splits, on one site and one release. Each later feature had tests by its author only. [PROMISES.md](../test/independent/PROMISES.md) now lists 196 promises, and says which of them this package checks.
Its older rows were compared with the pages for editors, `cluster.md`, `repair.md`, `sign-in.md`, `backup.md`, `http-api.md` and `sdk.md`. Those from `block-store.md`, `formats.md`, `namespaces.md` and most of the runbook were carried over.

Each feature is a flag of the same workload, so the checks of P1 to P7 apply to it unchanged, and flags combine. A profile is a set of flags, and `scripts/check-promises` runs nine of them.
They are separate processes, because a fork in a process that has a file of a drive open waits for that drive. For the same reason drives are killed, but never paused.
A profile fails if a count that shows its feature at work is zero, such as announcements before a close or downloads without a fallback from the cache.
`TestCheckerDetectsDoctoredFeatureRecords` corrupts a valid record in 30 ways. No deliberate defect of the product was built for these checks.

One run of all nine with seed 1, just after the fix of T301, had no violation. It took 9 min 46 s on 32 cores at a load average of up to 450 from other programs.
The longest delivery took 2.8 s, stalls included, so no result depends on their exemption. The profiles then started in any order, and now the longest starts first.

| Promise | Checked operations | Promise | Checked operations |
|---|--:|---|--:|
| P1 | 8,069 | `synced` (I10) | 2,943 |
| P2 | 63,444, of which 261 on drives and 19 with a cache | Announced blocks | 143 |
| P3 | 20,968 | Saves during a site outage | 1,068 |
| P4 | 19,927 | Splits, and writes during them | 42 and 353 |
| P5 | 108,255 | Writes before the finalization | 1,851 |
| P6 | 16,782 | Restored revisions and synced files | 559 and 606 |
| P7 | 74,530 | Audited actions | 10,100 |

Seed 9 then passed too, in 12 min 16 s at a load average of up to 675. One delivery of its `splits` profile took 6.8 s, and 1.0 s without stalls: the test process was stalled for 154 s of that run's 243 s. No other profile had a delivery above 2.0 s.

The load is at most about 25 saves a second, with four watchers. It says nothing about P7 near a cluster's capacity.

The combinations found the bugs, and the profiles alone found none:

| Run | Result |
|---|---|
| Two drives and streamed renders, with client and storage outages of up to 16 s | No violation |
| A restore with a drive and two sync clients that had all seen every commit | Directories got conflict names, and deleted entries returned. [T301](bugs/T301-restore-with-a-name-reused-twice.md) is fixed. [T302](bugs/T302-restore-in-a-directory-listed-later.md) remained in two of three further runs; the one that compared contents had lost none |
| An upgrade, and then a restore with a drive and a sync client of 247be6d | The same violation. The old client made conflict copies too: it has no fork records. This run did not compare contents |
| A review of the forced recovery | It discarded a healthy shard, contrary to its help: [T300](bugs/T300-forced-recovery-discards-healthy-child.md), fixed |

One violation was a mistake in the test: it recorded a GC cycle that it had run after reading the audit log.

Not checked: pins, locks and packages on the drive; a paused drive; purges and revocations during a transfer from a cache; the bounds on prefetches; the balancer;
a restore while devices save or lag; an interrupted restore; a forced recovery under load; WebDAV, links, groups and quotas under faults.

## The channel, sync, the mount and jobs

Half of the writers and watchers use the SDK, and their records pass through the same checker. The cluster is first aged with `tessera-bench fill`,
and has a small Raft log and archive, so that replicas catch up from both the archive and snapshots.

| Claim | Check |
|---|---|
| P1 to P7 and idempotency hold on the channel | As above. One save in 400 is too large for the channel. One watcher asks for pushed blocks and reads every revision |
| A filtered feed loses no entry (P5, P7) | A watcher adds a new namespace within 10 ms of its first commit, without reconnecting |
| An open channel meets the bounds for removals and revocations | Its watch ends with the right code. It gets no entry and no reply from after the removal, or from 5 s after the revocation |
| A directory shows only whole saves (P2) | An application on each client reads a shared document and saves unique content later, in place or by rename. Every read and every revision is one of these saves |
| The base is what was read (P3) | Each revision of a document descends from the one that it replaces, unless its client was stopped between the read and the save |
| No durable save is lost (P4) | Each fsynced save, or one that descends from it, is a revision of the document or of a conflict copy |
| `status --wait` means acknowledged; absence is no deletion (I10) | The head that is read after exit status 0 covers every earlier save. No document is deleted or moved |
| A directory never goes back (P5); a mount follows within 5 s (P7) | Each client polls the size of a file that grows with each revision |
| `fsync` on a mount survives a crash; all directories converge | Each client changes a tree of its own (writes at offsets, holes, truncations, renames of files and directories, removals) and compares it with a model. At the end every client must show every model |
| A job survives its caller and its leader, and reports no false loss | An `fsck` request is cut off after 200 ms. The job must succeed with no lost block |

New faults: one-way, two-way and partial partitions; slow disks and links; simulated power loss of a minority and of all nodes; full disks and failed fsyncs; bit rot in any file;
replacement of a storage or metadata node with a power loss during the drain; clients that are killed or paused, also while their commits are unanswered; a slow or one-way client link.

**P7 in CI.** The bound was off by default, because a busy machine fails it. A goroutine now repeats a sleep of 20 ms and an fsync, and a delay excludes each round that ended over 30 ms late.
No injected fault delays that goroutine. Under `-race` on two cores of a machine with a load average above 100, it found 37 s of stalls in 171 s, and the longest remaining delay was 1.2 s.
It does not see a node that is starved while the test process is not.

### Results

Seeds 1, 11 and 21 ran on the code of 45a92e0, and seeds 31 to 33 on ced31ff, three at a time on one loaded 32-core machine, with 2,000 to 100,000 earlier revisions.
Their 115 fault rounds gave no violation.

| Checked operations | HTTP | Channel | Sync | Mount |
|---|--:|--:|--:|--:|
| P1 | 10,294 | 7,359 |  |  |
| P2 | 55,093 | 103,455 | 2,996 | 1,891 |
| P3 | 25,377 | 21,220 | 1,848 | 1,325 |
| P4 | 21,774 | 18,143 | 2,996 | 1,859 |
| P5 | 234,694 | 234,694 | 20,550 | 15,317 |
| P6 | 21,774 | 18,143 |  |  |
| P7 | 233,514 | 233,492 |  | 11,956 |
| I10 |  |  | 2,896 | 1,772 |

They also checked 2,113 first subscriptions, 1,302 channels that lost their access, 41,805 operations on trees and 104 `fsck` jobs.
P1 counts the saves before a scan of the disks. The longest delay was 2.0 s, stalls included.

**One bug.** Seed 11 passed, but took three minutes longer: `tessera status --wait` waited for its timeout while sync held deletions, and would have waited forever without one.
446da42 fixes that, and `test/sync` covers it. Seed 41 passed all 20 scenarios on that commit.

Earlier runs of the extended check, between f6789e6 and that commit, used seeds 1 to 12. Seeds 3 to 10 and 12 passed. The failures were:

| Seed | Failure | Cause |
|---|---|---|
| 1 | The progress of an `fsck` went from 32 to 31 partitions | The manual does not claim that it only grows: slices may run twice after a leader change, and checkpoints are not fenced by term. The assertion was removed |
| 1, 2 | A synced document was absent for a moment | Sync renames a losing save to its conflict copy before it downloads the original. The check now allows exactly that case. An application can see it |
| 11 | Two paused metadata nodes died | The shell that had started the run killed its stopped processes when it exited. A paused `sleep` died in the same way |
| 11 | `status --wait` reported held deletions | Correct: the tree workload had deleted over 64 MiB within 10 minutes. It now confirms them, as a user would |

With `skip-base-check` the check reported 147 violations of P3. With `skip-fsync` and a power loss, an `fsck` job found 1,985 lost blocks.
The checks of directories have failed only on doctored records and in the cases above.

Not checked: several machines; power loss of a client, as opposed to a kill; locks, pins, packages and held changes in directories; `job cancel`.

### Review of changed tests

Every change to an existing test since 2ce43ea was read, except mechanical renames after f6789e6, for which the number of assertions per test was compared.

| Change | Verdict |
|---|---|
| `test/repairsim` plans the table inside its convergence condition | As strict. It also requires that no move remains to be planned, and the exact count of copies is still checked |
| `test/operations/audit_test.go` turns `metadata.avoid_slow_leaders` off | As strict. It keeps the partition in force that the assertions need. This check covers the audit log with the default |
| Tests of the SDK's pool, the direct HTTP path, parking and heap tuning were deleted | Their code is gone |
| Tests of concurrent attempts at unreachable gateways were deleted | **Weakened:** the search for a channel has that behaviour and had no test. `TestSearchKeepsEarlierAttemptsWhileItTriesFurtherGateways` restores it |
| The scrub planner's and the limiter's tests were deleted | They moved to `scrubber_test.go` and `budget_test.go` |

## Results on 69b28cd

One run of `-run UnderFaults -duration 5m -seed 51`, on four cores of a loaded machine, passed 43 fault rounds without a violation. The longest delay was 1.9 s.
Later commits were not checked.

| Checked operations | HTTP | Channel | Sync | Mount |
|---|--:|--:|--:|--:|
| P1 | 2,443 | 2,152 |  |  |
| P2 | 13,576 | 22,164 | 758 | 335 |
| P3 | 6,226 | 5,516 | 525 | 232 |
| P4 | 5,401 | 4,750 | 758 | 333 |
| P5 | 22,142 | 22,142 | 6,525 | 3,139 |
| P6 | 5,401 | 4,750 |  |  |
| P7 | 22,054 | 22,054 |  | 2,752 |
| I10 |  |  | 732 | 330 |

No change to an existing test since 172c660 lost strictness.

A script of 30 s also used two sync clients, one at 20 Mbit/s, and a mount, with seven metadata nodes and 4 MiB blocks. It ran ffmpeg, git, rsync, vim and sqlite3
during client kills, drains, GC cycles and changes of roles and settings. No edit was lost. Its concurrent edits on the mount after a promotion did not run, because of the second finding.

| Finding | State |
|---|---|
| A viewer creates a directory with a file. The directory is `blocked`, but the file and the status stay `pending`, so `status --wait` runs to its timeout | Open: `reportUnsyncedNode` does not consider a blocked ancestor |
| A mount returns `EACCES` for 11 s after a viewer becomes an editor | Intended (`roleRefreshInterval`), but absent from `docs/editors/mount.md` |
| For a conflict of a repository, `tessera conflicts` names the loser, who had created the directory, as the author of both sides | Open; seen once |

## Results on 588be37

One machine is an 8-core VM with 32 writers and 400 watchers. Several machines are five 4-core servers, each one domain with a metadata node,
two storage nodes and a gateway, and an 8-core client with 48 writers and 600 watchers. Those runs share one cluster, in this order:

| Seed | Schedule |
|---|---|
| 3301 | Seven partitions of 20 to 30 s: three of two machines, one of one machine, one-way in each direction, and partial |
| 3302 | On two machines at once: crash, pause, old disks, clocks 3 h ahead and behind, power loss (silent, and with connection resets), empty disks |
| 3303 | Five power losses of all machines. Two follow damage to all 40 identity and credentials files; the second of those has skewed clocks and another power loss during startup. The last also empties two machines |
| 3304 | 20% packet loss on one machine and a 30 IOPS disk on another, for 75 s each, 60 s of it together |
| 3305 | One machine is destroyed and a second emptied at once. The replacement joins under load |

That cluster has 256 partitions, 64 KiB blocks and `repair.out_delay=15s`. Each run was made once, with `-max-delay 5s`. No record has a violation.

| Machines | Seeds | Acknowledged | Conflicts | Timed deliveries | GC cycles | Longest delay | Result |
|---|---|--:|--:|--:|--:|--:|---|
| One | 3209 to 3214, 378 rounds | 174,676 | 42,235 | 68,843,321 | 129 | 3.0 s | Passed |
| Several | 3301 | 32,949 | 9,702 | 20,043,000 | 6 | 2.8 s | Passed |
| Several | 3302 | 38,914 | 11,765 | 23,647,200 | 14 | 3.9 s | Passed |
| Several | 3303 | 28,556 | 8,569 | 16,830,200 | 10 | 1.8 s | Passed |
| Several | 3304 | 17,746 | 5,561 | 10,772,400 | 2 | 2.0 s | Passed |
| Several | 3305 | 17,971 | 5,151 | 10,920,600 | 5 | 1.6 s | Passed |

The delay of 3.9 s occurred 12 to 22 s after two machines restarted with empty disks, not at a failover. Its cause is unknown, and may be in the client.

| Check | Result |
|---|---|
| Audit log | Each of 32,623 acknowledged actions, 5,157 of them purges, had exactly one event. There was no other event |
| Bases of another entry, unauthorized requests | All 42,677 and 38,705 were refused |
| Revocation under load | 1,807 devices; no gateway accepted one after the 204 |
| Streams after a purge | All 7,084 that delivered the entry had its tombstone |
| Erasure, one machine | 40 disk scans made 870 searches and found nothing. Only 7 of the 129 GC cycles were complete, so this is weak evidence for the fix of the failure below |
| Erasure, several machines | After schedules 3301, 3302 and 3305 the disks held 27, 87 and 189 markers of purged files, and none after one `gc run` |
| Damaged files | 39 rounds on one machine. On several, all 40 files were twice restored byte for byte |

The project's own chaos test ran at the same time, as `tessera-bench chaos --duration 600s` on one 8-core VM per seed.
Failed requests exclude stream reconnections. They and the save p99 include the deliberate outages.

| Seed | Faults | Revisions read back | Violations | Slowest delivery | Failed requests | Save p99 |
|---|--:|--:|--:|--:|--:|--:|
| 107 | 131 | 169,305 | 0 | 3.4 s | 1,040 | 8.7 s |
| 108 | 133 | 168,753 | 0 | 3.2 s | 43 | 6.9 s |
| 109 | 129 | 168,710 | 0 | 2.3 s | 63 | 6.8 s |
| 110 | 138 | 169,763 | 0 | 2.8 s | 16 | 4.5 s |
| 111 | 134 | 168,525 | 0 | 3.8 s | 728 | 8.2 s |
| 112 | 137 | 170,299 | 0 | 3.2 s | 16 | 6.3 s |

**Unexplained: more requests fail.** The totals are 119 on fe2f68c, 675 on 01c1830 and 1,906 here, of which all but 9 fell in deliberate outages.
Seeds 107 and 111 were short of CPU time (the generator's scheduling delay had a p99 of 227 and 119 ms), but so was seed 108 (126 ms).
The VMs differ in speed and the commits were not alternated on one VM, so a regression is not excluded.

**The audit check can fail.** On fe2f68c, with 2-core VMs, 6 writers and two partial partitions of 30 s, it reported the loss of 5 of 142 purge events and of two member events.
A first attempt never started its load, because the script reused the directory of a cluster that was already bootstrapped.
The check of deliveries beside purges has failed only on doctored records.

Not checked by `test/independent` on this commit: P7 with thousands of devices or above about 300 writes/s; revocation with three voters;
the end of streams and transfers after a revocation under faults; `gateway.max_account_age`; the loss of both copies of an identity or credentials file;
copies on disk at acknowledgement on several machines; full and hung disks, bit rot, files above 330 KiB, forced recovery, and everything marked "by hand".

## Results on 01c1830

The machines, seeds and schedules are the same. No record violates P1 to P7, an access rule or the audit promise. **One run violates erasure.**

| Machines | Seeds | Acknowledged | Conflicts | Timed deliveries | GC cycles | Longest delay | Result |
|---|---|--:|--:|--:|--:|--:|---|
| One | 3209, 59 rounds | 32,609 | 7,763 | 12,897,773 | 24 | 1.9 s | **Failed** |
| One | 3210 and 3211, 132 rounds | 62,120 | 14,435 | 24,504,914 | 45 | 1.7 s | Passed |
| Several | 3301 | 35,644 | 9,780 | 21,667,200 | 10 | 3.4 s | Passed |
| Several | 3302 | 37,184 | 10,845 | 22,633,200 | 15 | 3.6 s | Passed |
| Several | 3303 | 29,395 | 9,213 | 17,477,959 | 7 | 2.7 s | Passed |
| Several | 3304 | 17,983 | 5,535 | 10,895,400 | 3 | 3.1 s | Passed |
| Several | 3305 | 17,914 | 5,159 | 10,892,400 | 6 | 1.7 s | Passed |

**A GC cycle that reported completion left purged content.** With seed 3209, a purge was acknowledged at 117.0 s. Two domains were rolled back at 126 s, two were emptied at 132 s,
and repair ran until 139 s. A `gc run` from 136.5 to 147.2 s reported no deferred partition and no skipped node, but at 148.1 s one domain still held the marker.
It was the only hit of 521 searches, and was gone at the end of the run. 59c59fe reports such partitions as deferred; see [garbage-collection.md](garbage-collection.md).

**A false alarm.** With seed 3301, 7 s after a one-way partition, a storage node logged `a read restored a block from the trash`; trash reads have a critical alert.
In the record, that block belongs only to a commit that had been refused 26 s earlier, so no client read it.
The code was not changed for it. The message did not recur on several machines with 588be37.

The audit logs held each of 22,864 acknowledged actions, 3,575 of them purges, exactly once.

| Chaos seed | Faults | Revisions read back | Violations | Slowest delivery | Failed requests | Save p99 |
|---|--:|--:|--:|--:|--:|--:|
| 107 | 127 | 170,040 | 0 | 3.8 s | 367 | 8.1 s |
| 108 | 143 | 168,603 | 0 | 3.4 s | 114 | 5.2 s |
| 109 | 140 | 168,386 | 0 | 2.7 s | 76 | 6.4 s |
| 110 | 138 | 170,154 | 0 | 2.7 s | 71 | 4.5 s |
| 111 | 137 | 170,049 | 0 | 3.8 s | 9 | 6.9 s |
| 112 | 141 | 169,699 | 0 | 3.3 s | 38 | 6.4 s |

With the checks of the audit log and of deliveries beside purges, the package passed 10 times out of 10 with `-race`, three of them on two cores.
The short run also passes on fe2f68c, which loses audit events: one machine has no partitions.

## Results on fe2f68c

The machines are the same. Seeds 2301 to 2303 follow schedules 3301 to 3303, and 2304 follows 3305.
Each run was made once. No record violates P1 to P7 or an access rule.

| Machines | Seeds | Acknowledged | Conflicts | Timed deliveries | GC cycles | Longest delay | Result |
|---|---|--:|--:|--:|--:|--:|---|
| One | 2209 to 2211, 170 rounds | 93,920 | 19,447 | 36,477,442 | 67 | 1.6 s | Passed |
| Several | 2301 | 39,951 | 11,004 | 23,970,600 | 18 | 3.6 s | Passed |
| Several | 2302 | 42,531 | 12,143 | 25,518,600 | 24 | 3.2 s | Passed |
| Several | 2303 | 34,057 | 9,743 | 20,046,053 | 15 | 2.0 s | Passed |
| Several | 2304 | 14,613 | 3,997 | 8,767,800 | 10 | 1.6 s | Passed |

| Check | Result |
|---|---|
| Bases of another entry, unauthorized requests | All 32,712 and 34,710 were refused |
| Revocation under load | 987 devices; no gateway accepted one after the 204 |
| Revocation with three voters (see below) | One probe during schedule 2301, then five through three partitions: 227 devices, 30 replies with status 503, no acceptance after a 204 |
| Streams after a purge | All 5,761 that delivered the entry had its tombstone |
| Erasure, one machine | 18 disk scans made 882 searches and found nothing. Only 8 of the 67 GC cycles were complete |
| Erasure, several machines | After schedules 2301, 2302 and 2304 the disks held 3, 18 and 21 markers of purged files, and none after one `gc run` |
| Damaged files | 18 rounds on one machine. On several, all 40 files were twice restored byte for byte, and the cluster was healthy 3 s after its start |

**The audit log lost events; this is fixed in 01c1830.** In the partial partition, 5 of that run's 595 acknowledged purges got no audit event.
Their gateways reached the shard but not the control leader, and logged `audit record was not stored` with the event. `tessera audit` still lacked them 7 minutes later.
The node logs revealed this; the checker did not yet compare the audit log under faults.

The project's own chaos test:

| Seed | Faults | Revisions read back | Violations | Slowest delivery | Failed requests | Save p99 |
|---|--:|--:|--:|--:|--:|--:|
| 107 | 142 | 170,028 | 0 | 3.1 s | 19 | 6.9 s |
| 108 | 140 | 168,930 | 0 | 3.1 s | 16 | 5.5 s |
| 109 | 132 | 168,759 | 0 | 2.6 s | 55 | 6.6 s |
| 110 | 140 | 169,954 | 0 | 3.0 s | 26 | 4.3 s |
| 111 | 137 | 169,306 | 0 | 3.4 s | 3 | 6.8 s |
| 112 | 141 | 169,977 | 0 | 3.1 s | 0 | 7.0 s |

Not checked by `test/independent` on this commit: P7 with thousands of devices, above about 300 writes/s, or in a namespace with purges;
the end of streams and transfers after a revocation under faults; `gateway.max_account_age`; the loss of both copies of an identity or credentials file;
copies on disk at acknowledgement on several machines; full, slow and hung disks, packet loss, bit rot, files above 330 KiB, forced recovery, and everything marked "by hand".

## Results on 2d6e8e2

This commit precedes the fix of P7 in fe2f68c. The machines, seeds and schedules are the same.

| Machines | Seeds | Acknowledged | Conflicts | Timed deliveries | GC cycles | Longest delay | Result |
|---|---|--:|--:|--:|--:|--:|---|
| One | 2209 to 2211, 153 rounds | 72,837 | 17,519 | 28,201,475 | 64 | 1.6 s | Passed |
| Several | 2301 | 40,907 | 10,988 | 24,544,200 | 18 | 3.3 s | Passed |
| Several | 2302 | 37,279 | 11,080 | 22,367,400 | 19 | 4.1 s | Passed |
| Several | 2303 | 30,771 | 9,296 | 18,204,412 | 14 | 2.9 s | Passed |
| Several | 2304 | 15,775 | 4,318 | 9,465,000 | 9 | 1.7 s | Passed |

The delay of 4.1 s occurred in a healthy cluster, 40 s after the last fault. Its cause is unknown, and may be in the client.

**The project's own chaos test failed on this commit.**

| Seed | Faults | Revisions read back | Violations | Slowest delivery | Failed requests | Save p99 |
|---|--:|--:|--:|--:|--:|--:|
| 107 | 138 | 169,976 | 0 | 4.8 s | 61 | 7.3 s |
| 108 | 148 | 169,149 | 0 | 3.1 s | 45 | 4.4 s |
| 109 | 128 | 168,642 | 0 | 2.7 s | 588 | 7.6 s |
| 110 | 148 | 169,731 | 0 | 3.0 s | 93 | 4.9 s |
| 111 | 141 | 169,391 | **21 of P7** | **6.1 s** | 19 | 6.6 s |
| 112 | 141 | 170,492 | 0 | 3.5 s | 52 | 6.3 s |

In seed 111, one domain with its gateway could receive but not send. `test/independent` missed this defect: it needs a purge in a watched
namespace, and this client purges only in namespaces whose deliveries it does not time.

**The new checks can fail.** On 35ab2f7, the first stream after a purge delivered the original entry, and the cluster never returned after the file damage.
The first local run of the damage scenario timed out through a mistake in the test: it damaged the credentials once per node, but the nodes of `tessera up` share one file.

**Revocation.** With five voters on five machines, no partition separates a shard's quorum from the control group's. A second cluster with three voters
therefore ran during schedule 2301. Its 95 revocations got 12 replies with status 503, after which gateways still accepted 157 reads. They accepted none after a 204.
In the main cluster, one gateway accepted a device 0.3 ms after the 204, in the second in which its partition ended; the documented limit is 5 s.

A wrong assumption: one such probe is sufficient. It passed twice on 35ab2f7, which has the defect, probably because its one request at a time blocks at a gateway without the control group.
Five probes, started 1 s apart and run through three partitions, all failed on 35ab2f7. Beside them, five passed on 2d6e8e2, with 125 revocations, 17 replies with status 503 and no acceptance after a 204.
Two trials of one probe on 2d6e8e2 also passed, one of them without a partition. A third trial on 35ab2f7 was aborted, because its cluster did not bootstrap.

**Erasure.** Under the continuous faults of one machine, only 9 of 64 GC cycles were complete, so the 15 disk scans made only 85 searches, all with seed 2210.
On several machines, `gc run` followed schedules 2301, 2302 and 2304. The disks held 45, 3 and 27 markers of purged files before it, and none after it.

**Audit log.** In the partial partition, gateways logged `audit record was not stored` for three purges.

## Results on 35ab2f7

The machines and the load are as above. The runs on several machines share one cluster, in the order shown.
No record violates P1 to P7 or an access rule.

| Machines | Faults | Acknowledged | Conflicts | Timed deliveries | GC cycles | Longest delay | Result |
|---|---|--:|--:|--:|--:|--:|---|
| One | 24 rounds, seeds 209 to 211 | 18,158 | 3,754 | 7,146,766 | 75 | 1.5 s | Passed |
| One | 165 rounds, seeds 1209 to 1211 | 171,284 | 41,113 | 67,734,832 | 291 | 1.9 s | Passed |
| One | 12 rounds, 2 MB files, 6 writers; segments were open with `O_DIRECT` | 1,016 | 112 | 404,800 | 44 | 1.5 s | Passed |
| Several | A. On two machines at once: pause, crash, empty, old and full disks, clocks 3 h ahead and behind | 42,813 | 12,909 | 25,687,800 | 46 | 3.4 s | Passed |
| Several | B. Minority, one-way (each direction) and partial partitions; silent power loss of two machines; 20% packet loss with a 30 IOPS disk | 35,858 | 10,681 | 21,514,800 | 26 | 3.3 s | **Failed**: never healthy |
| Several | C. Five power losses of all machines, four of them during the outage below | 16,520 | 4,686 | 9,902,557 | 13 | 0.6 s | **Schedule aborted**; passed after manual repair |
| Several | C again. Six power losses of all machines: one with skewed clocks, one during recovery, one that also empties two machines | 35,683 | 10,850 | 20,999,388 | 27 | 1.9 s | Passed |
| Several | B again | 35,511 | 10,713 | 21,306,600 | 18 | 2.3 s | Passed |
| Several | Two power losses of all machines; 4.5 MB files, 8 writers | 484 | 65 | 288,693 | 5 | 0.2 s | Passed |
| Several | One machine destroyed and a second emptied at once, 15 s before the load ends; then a replacement | 16,879 | 4,873 | 10,127,400 | 12 | 1.6 s | Passed |

The probes had 55,941 bases of another entry and 57,975 unauthorized requests refused, and verified 3,169 purges. The disks were scanned 24 times.
After a crash or power loss of all nodes, P7 is now exempt only until every gateway serves, not until the cluster is healthy.

**The failed run.** After the power loss in B, three nodes of one machine exited with `parse identity.json: unexpected end of JSON input`.
That looked like a missing fsync in the product, but the fault script caused it: in A it had restored their old directories without `sync`,
and these VMs delay writeback for 600 s. The empty files had the creation time of that copy; the identity files that nodes wrote survived.
C started before this was noticed. After its first power loss every group waited for the absent voter, as documented, and the outage lasted 164 s.
Deleting the three files, as the error message says, ended it: the metadata node rejoined despite its empty database files, and `fsck` was clean.
Both runs were then repeated once with the same seeds and checks. A damaged `identity.json` then needed an operator; that was [fixed later](damaged-start-files.md).

The checker still detects `skip-base-check` (78 violations of P3, and the directory probe fails), `acknowledge-two-copies` (124 of P1, 536 of P4)
and `drop-watch-event` (392 of P5). The package passed three times out of three with `-race` on two cores, in 55 to 59 s.

Not checked on this commit: P7 with thousands of devices or above about 300 writes/s; the SDK's reconnection, which this client does not use;
copies on disk at acknowledgement on several machines; bit rot, hung disks, purges of long histories, revocation during a partition,
forced recovery, and everything marked "by hand". The VMs' power loss keeps `O_DIRECT` writes, so it may not expose a missing fsync after one.

## Earlier runs

All machines are 4-core VMs. Several machines means five servers, each one domain with a metadata node, two storage nodes and a gateway,
and a client with 48 writers and 15 watchers. Their network is tunnelled, so the delays are no benchmark.

| Commit | Machines | Faults | Writes | Deliveries | Longest delay | Violations |
|---|---|---|--:|--:|--:|---|
| 37a7202 | One | 33 rounds, seed 2 | 7,167 | 23,680 | 1.5 s | 0 |
| 37a7202 | Several | On two machines at once: pause, empty, old and full disks, clock skew. Bit rot on one | 52,556 | 641,850 | 1.5 s | 0 |
| 0dae0c2 | Several | Rolling upgrade of 20 nodes. Also 494 `tessera put`, none failed | 24,879 | 308,745 | 0.2 s | 0 |
| 0dae0c2 | Several | Minority, partial and one-way partitions; silent power loss of two machines | 11,082 | 140,565 | 1.7 s | 0 |
| 0dae0c2 | Several | 20% packet loss and a 30 IOPS disk; power loss of all five | 9,028 | 113,115 | 2.3 s; 19.6 s across the 19 s outage | 0 |
| 627e7c0 | One, seven times | 533 rounds, seeds 115 to 121 | 186,514 | 568,564 | 1.6 s | **1** |
| f693b3c | One | 41 rounds, seed 120, after the fix | 22,884 | 72,397 | 1.6 s | 0 |
| f693b3c | Several | Pause, disk and clock faults as above | 60,103 | 738,210 | 1.7 s | 0 |

The repeat on 6e11e03:

| Machines | Faults | Writes | Deliveries | GC cycles | Longest delay | Violations |
|---|---|--:|--:|--:|--:|---|
| One, seven times | 516 rounds, seeds 115 to 121 | 205,109 | 621,190 | 893 | 1.6 s | 0 |
| Several | Pause, disk and clock faults as above | 56,361 | 691,005 | 40 | 1.7 s | 0 |
| Several | Minority, one-way and partial partitions; silent power loss of two machines | 10,895 | 137,895 | 8 | 1.6 s | 0 |
| Several | 20% packet loss and a 30 IOPS disk; power loss of all five | 5,429 | 68,955 | 2 | 1.3 s | 0 |

The load is at most about 300 writes/s with 15 watchers. It says nothing about P7 at the target size or in a reconnection storm.

The short run passed three times out of three on two cores shared with four busy loops, in 26 to 31 s.

## Earlier findings

**A conflict was not always final.** With seed 120, one retry returned `current_revision` 2864 where the first attempt had returned 714.
Both were conflicts, so a comparison of status codes alone would have passed. The first attempt overlapped the loss of two disks, which suggested
that a commit with a missing block is refused without a record. That reproduces in one second: upload, `gc run`, commit (412), delete the
other file, upload, commit with the same key (200). The regression test is `checkConflictWithCollectedBlock`.

| Finding | State |
|---|---|
| A conflict with a collected block was not recorded under its key | Fixed in f0ad8d9 |
| Members and locks ignored the key; reuse for users and devices gave no 422; a demoted user's retry gave 403 | Fixed in f693b3c |
| Saves got 507 for under 2 s when two of five domains filled at once | Fixed in 6f6360a |
| The runbook said that `gc run` frees abandoned uploads, which it does not within the default periods, and that any dead rack raises `mass_failure` | Corrected |
| In a partial partition (two domains cut from two others, the fifth reaching all), two gateways failed 87% of their write attempts for as long as it lasted | Fixed; see [concurrent-failures.md](concurrent-failures.md#partial-partition) |
| After a forced recovery and then a restore, sync turned a file's newer content into a conflict copy | Fixed in fd4fa2d |

A wrong guess: three sync clients appended unique lines to nine files, with renames and 83 SIGKILLs, and 83 of 1,587 lines were in no file afterwards.
That looked like data loss. All were in earlier revisions of conflict copies, which the same device's next losing save had replaced, as `docs/editors/sync.md` specifies.

By hand, these worked as documented: the demo from a fresh clone; conflicts, locks, case clashes, an edit during a move, held deletions and undeletion;
the deployment on five machines; every runbook procedure; backup and restore; and the Debian package outside a checkout.

## After the last fixes

Seed 11 found no violation of P1 to P7 in nine profiles, but `announcements` failed: during the client crashes, files that two devices had deleted returned on those devices (T421).
The likely cause, from reading the code, is the protection of moves between two copies of a namespace. All clients shared one temporary directory, so each took the others for copies on its own computer.
A client that is killed between installing a file and recording it cannot tell that file from one that an application moved there, and in doubt the deletion is canceled. The opposite choice deletes a moved file.

The devices of this test stand for separate computers, so each now has a temporary directory of its own. No assertion changed. `-one-computer` restores the earlier arrangement, and the bug stays open.
