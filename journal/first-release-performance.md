# The first release on one machine

These are all the runs behind the figures of 0.1.0 (596f63c). The baseline is c141a7b. T1 to T10 number the targets, and P1 to P7 the [promises](../docs/operators/guarantees.md).

Cells are the **median (worst) of three runs** of commit 35ab2f7 on the shared machine, unless stated. [Benchmarking](../docs/contributors/benchmarking.md) defines the workloads and the SLO.

| Machine | Description |
|---|---|
| Shared | A VM with 32 AMD EPYC vCPUs (family 26), 125 GiB and one virtio disk. During T2 to T4 it also ran 0 to 6 cores of other work |
| Dedicated | A VM with 32 AMD EPYC vCPUs (family 25) and one virtio disk, running nothing else |

Each machine also runs the devices. Their hosts withheld 0 to 2.3 cores, and the worst runs are mostly those.
Clusters use fsync, TLS, five voters and default settings except `repair.out_delay=5s`. Runs last seconds, not hours, and most read back 2% of the revisions.
In the commands, `run` stands for `scripts/benchmark-workload` after `go build -o bin/ ./cmd/...`.

## Targets

| | Target | Verdict | Against c141a7b | Against the peer | Against the hardware limit |
|---|---|---|---|---|---|
| T1 | 9,000 saves/s with p99 ≤ 100 ms; 18,000/s within the SLO | 9,000/s is met only on a quiet host (79 ms), and **missed** on a contended one (199 ms). **18,000/s is missed** | At `--scale 0.3`: 0.36 of its CPU, 0.40 of its p99, twice its p50. It collapses at full size | | 1.2 times the [estimated CPU cost](save-roofline.md) with uncoalesced deliveries |
| T2 | 64 KiB files at half of Ceph's CPU, at its rate and at 80% of the disk limit | Rate met. **CPU missed** | 0.71 of its CPU | 0.69 of Ceph's CPU; 1.36 times its rate | 64 to 100% of the disk limit (9,000 to 14,000/s); 1.4 times the CPU floor |
| T3 | 2,000 commits/s to 2,000 devices; other saves' p99 within 1.5 times | Rate met. **Ratio missed**: 1.53 | 0.42 of its CPU, 1.4 times its p99 | No ratio. I first wrote "4 times etcd", but etcd met the 500/s that it was offered, and its limit was not measured | |
| T4 | Renames at 4 times etcd | **Missed** | 0.40 of its CPU, at 2.5 times the rate | 3.4 times | 23 of 32 cores are busy |
| T5 | Three copies 20 s after `out`; p99 within 1.5 times | Times met. **Ratio missed** with 64 KiB blocks (2.0) and capped disks (1.55) | 2.1 times its repair time | | About 53% of a capped disk's spare bandwidth |
| T6 | Failover under T1's load | P7 holds and no save fails. **Missed** by the slowest saves of a paused gateway (2.6 s), and by storage faults in three of nine runs | It cannot carry the load | | |
| T7 | 400 storage processes on one machine | Met, except **40.6 MiB** per node against 40 | 0.55 of its idle CPU, 0.83 of its memory | | |
| T8 | 400 storage nodes on 40 machines | Rates met; linearity **missed** | Not measured | | 54 to 64% of linear |
| T9 | Directory sync: p99 ≤ 500 ms; 10 and 2 times Syncthing | Met, except that the 2 GiB file is **missed**. See [sync](#directory-sync) | Not measured | 21 times for many files; 1.7 for one large file | |
| T10 | Memory and start-up | Met for storage nodes and the client. Gateways use **65 KiB** per device against 64 | 0.83 of its gateway memory | | 1.6 times one `net/http` event stream |

The baseline runs for T1, T5, T7 and T10 are in the [journal](baseline.md).

## Peak load (T1)

`run peak --rate-scale X`: 60,000 devices for 40 s. A storage node is killed after 10 s and repaired.

| Offered/s | Runs | Acknowledged/s | Save p50 ms | p99 ms | p99.9 ms | Visible p99 ms | Server CPU ms each | SLO met in |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 3,006 | 1 of 24 s | 2,984 | 19 | 52 | 78 | 163 | 3.64 | 1 |
| **9,013** | 3 of 588be37 | 8,885 (8,873) | 43 (47) | **199 (236)** | 371 (442) | 514 (545) | 1.84 (1.85) | 3 |
| 9,013 | 3 of 2d6e8e2 | 8,890 (8,889) | 28 (30) | 79 (87) | 133 (152) | 496 (504) | 1.79 (1.82) | 3 |
| 9,013 | 6 | 8,886 (8,849) | 34 (79) | 102 (442) | 191 (786) | 500 (729) | 1.84 (1.90) | 5 |
| 9,013 | 3, dedicated | 8,886 (8,884) | 36 (38) | 178 (183) | 340 (446) | 518 (524) | 1.88 (1.90) | 3 |
| 13,501 | 3 | 13,224 (13,160) | 64 (145) | 266 (1,860) | 428 (3,244) | 709 (983) | 1.33 (1.35) | 1 |
| 13,501 | 3, dedicated | 13,087 (11,916) | 111 (182) | 1,028 (10,027) | 2,007 (10,486) | 926 (1,393) | 1.42 (1.57) | 0 |
| 18,017 | 6 | 17,546 (13,211) | 126 (2,040) | 709 (12,452) | 1,622 (16,122) | 797 (2,195) | 1.12 (1.45) | 0 |
| 18,017 | 3 of 2d6e8e2 | 16,952 (13,082) | 221 (1,188) | 5,997 (14,025) | 10,027 (17,039) | 1,098 (2,966) | 1.11 (1.47) | 0 |

The limit is CPU time: at 18,000 saves/s the servers use about 19 cores and the devices 8. The best run there had a p99 of 259 ms.
**When servers and devices saturate the machine together, P7 fails.** The worst run of each of the last four rows had 2, 226, 17,117 and 181,888 late deliveries,
and the last three also had thousands of failed saves. Builds ran beside the last one. No run violated P1 to P6. The commits differ less than [the host varies](split-votes.md#under-load): at 9,000/s its worst period gave a p99 of 1,012 (1,204) ms.

![Save latency against offered load](images/latency-against-load.svg)

### Overload

`scripts/benchmark-overload 0-7 8-31 peak --scale 0.3 --rate-scale 7 --workers 8 --duration 12s` confines the servers to 8 cores, apart from the devices.
They acknowledge at most about 9,240 saves/s (one run at 11,900 offered). Offered 18,940, they acknowledge 8,969 (8,101), or 97% (88%), with no violation.
With the devices on the same cores, `run peak --rate-scale 3 --duration 20s` at 2d6e8e2 acknowledges 16,320 (16,215) of 26,997 saves/s, with 1,707 (18,029) late deliveries.

## New 64 KiB files (T2)

`run block-write --plaintext --duration 6s --rate-scale X` at 34450e2, alternating with `scripts/peers/run-ceph 1024 6`. The disk limits the rate.

| System | Offered/s | Acknowledged/s | p50 ms | p99 ms | Server CPU ms each |
|---|--:|--:|--:|--:|--:|
| Ceph 16.2.15 RADOS | closed loop | 6,586 (5,408) | | max 273 (309) | 1.44 (1.61) |
| Baseline | 8,932 | 9,050 (8,948) | 122 (307) | 365 (3,146) | 1.41 (1.48) |
| Tessera | 8,932 | 8,985 (8,943) | 47 (55) | 118 (216) | 1.00 (1.04) |
| Tessera | 9,828 | 9,793 (9,499) | 181 (272) | 279 (4,391) | 0.90 (1.05) |
| Tessera at 2d6e8e2 | 8,932 | 9,060 (9,000) | 65 (191) | 140 (1,368) | 1.01 (1.06) |
| Tessera with TLS | 8,932 | 8,916 (8,608) | 78 (80) | 153 (299) | 1.18 (1.33) |
| Tessera at cef0075, dedicated | | 7,514 to 8,397 | | 1,700 (4,500) | |

## The hot folder (T3)

50 writers and 2,000 devices in one namespace, at 34450e2. etcd 3.4.16 has three members, no TLS and no file content.

| System | Commits/s | Commit p99 ms | Visible p99 ms | Server CPU ms each |
|---|--:|--:|--:|--:|
| `run hot-folder --duration 10s` | 2,000, and 300 in the control group | 33 (34) | 219 (220) | 2.25 (2.36) |
| Baseline | The same | 24 (28) | 204 (205) | 5.30 (5.38) |
| `scripts/peers/run-etcd -writers 50 -watchers 2000 -rate 500 -duration 6s` | 500 | 129 (260) | 223 (565) | |

The control group's p99 is 35 (36) ms, against 23 (23) ms in alternating runs of `hot-folder-control`: a ratio of 1.53 (1.59).

| Disturbance | Command | Effect on other devices |
|---|---|---|
| 200 of 2,000 watchers are frozen | `go test ./test/httpapi -run '^$' -bench Frozen -benchtime 1x` | Commit p99 18 (35) ms |
| 2,000 downloads of one new 8 MiB file | The same with `-bench Popular` | Slowest save 201 (231) ms. Five runs of slightly earlier code had 121 to 559 ms |
| 60,000 devices reconnect at once (22a1b9a) | `run reconnect --duration 26s`, beside a second control group | The control group's p99 is 1,204 (1,278) ms, which **misses the SLO**. At 2d6e8e2 all devices catch up in 4.2 (4.9) s, close to the bound of P7, and 2 (193) requests fail. On [separate machines](first-release-scaling.md#all-devices-reconnect-at-once) the control group meets the SLO |

## Renames (T4)

`run rename --plaintext --metadata-nodes 3 --duration 8s --rate-scale X` at 34450e2, alternating with `scripts/peers/run-etcd -writers 1000 -duration 8s`.

| System | Acknowledged/s | p99 ms | Server CPU ms each |
|---|--:|--:|--:|
| etcd 3.4.16 | 17,448 (16,926) | 116 (121) | |
| Baseline, X = 0.4 | 24,039 (24,035) | 45 (47) | 0.63 (0.63) |
| Tessera, X = 1 | 60,091 (60,037) | 121 (128) | 0.25 (0.26) |
| The same at 2d6e8e2 | 60,099 (60,067) | 180 (196) | 0.26 (0.26) |
| Tessera, X = 1.22, one run of 35ab2f7 | 71,118 | 2,703 | 0.24 |
| Five voters and TLS, X = 0.8 | 48,027 (47,992) | 99 (121) | 0.33 (0.33) |

## Repair (T5)

12 storage nodes under 4,500 saves/s. The ratio compares the median per-second save p99 during repair with that before the failure, which was 36 to 50 ms.
No save failed and nothing was lost. Block count and bytes are tested separately, because 500,000 blocks of 64 KiB per node do not fit the disk.

| Lost node | Command | Three copies after `out`, s | p99 ratio |
|---|---|--:|--:|
| 500,000 blocks of 2 KiB | `scripts/benchmark-repair workloads/repair-count.json --duration 32s` | 7.5 (7.5) | 1.22 (1.24) |
| A second node 9 s later; timed from the first `out` | The same with `repair-two-nodes.json`, 42 s | 17.7 (18.5) | 1.32 (1.38) |
| 25,000 blocks of 64 KiB | `run repair-bytes --storage-nodes 12 --duration 27s` | 7.0 (7.5) | 2.02 (2.16) |
| Disks capped at 32 MiB/s | The same with `repair-capped`, 38 s, built with `-tags faults` | 15.6 (19.8) | 1.55 (1.58) |
| Capped and unthrottled, one run of 7e8e0fe, dedicated | Add `--set repair.min_rate=1GiB` | 12.3 | about 20 |

On capped disks repair uses an estimated 53% (42%) of the spare bandwidth. On a contended dedicated machine, e275c6c needed 22.3 (34.3) s for two nodes.

## Failover (T6)

`run failover` pauses and kills a node of each role at 9,000 saves/s. No save failed, and the latest delivery took 2.2 (2.5) s.

| Fault | Worst second's save p99, ms | Slowest save, s |
|---|--:|--:|
| Storage node paused, then killed | 150 (317) | 0.3 (0.5) |
| Metadata leader paused, then killed | 778 (786) | 1.0 (1.1) |
| Gateway paused | 1,868 (1,901) | 2.6 (2.7) |
| Gateway killed | 73 (171) | 0.2 (0.3) |

In the six `peak` runs, the worst second after the storage node's death had a p99 of 212 (918) ms.

![Save p99 of each second while a storage node dies](images/failure-timeline.svg)

## 400 storage processes (T7)

| Command | Result |
|---|---|
| `run idle --storage-nodes 400 --duration 5s`, dedicated | 0.48 (0.48) cores in all; 40.6 (40.7) MiB of RSS per node, of which about 25 MiB is the shared executable |
| `run peak --storage-nodes 400 --rate-scale 0.3334 --duration 24s` | Ready in 1.7 (1.9) s; save p99 71 (73) ms; visible p99 164 (166) ms |

## 400 storage nodes on 40 machines (T8)

While a machine is lost, the save p99 is 98 (101) ms at 9,000 saves/s and 126 (130) ms at 18,000. [Scaling](first-release-scaling.md) has the method, the commits and every run.

## Memory and start-up (T10)

| Process | Result | Source |
|---|---|---|
| Gateway under `peak` | 65 (65) KiB of peak RSS per device at 9,000 saves/s; 133 (150) KiB at 18,000 | The runs of T1 at 2d6e8e2 |
| Storage node with 5 million blocks | Ready in 1.2 s; 85 bytes per block, 98 at the peak | `go test ./test/storage -run '^$' -bench Restart -benchtime 3x`, mean of three |
| Sync client | See [sync](#directory-sync) | |

## Other operations

`scripts/benchmark-transfers 10G` on the dedicated machine:

| Operation on 10 GiB | Seconds |
|---|--:|
| `tessera put` | 37.9 (39.1) |
| `tessera get` | 10.5 (47.8) |
| `tessera put` after a 4-byte edit | 2.8 (2.9) |
| HTTP Range read of 1 MiB from the old revision | 0.03 (0.04) |
| HTTP/1.1 PUT; GET | 36.1 (41.8); 19.1 (28.2) |
| HTTP/2 PUT; GET, one run | 34.8; 25.8 |
| `tessera fsck` | 16.6 (24.6) |
| `tessera gc run` | 3.5 (3.6) |

With 2.2 million blocks of mostly 2 KiB (one run of `scripts/benchmark-repair`), `fsck` takes 11.5 s and `gc run` 24 s. With `--quick`, each takes 1.0 s.

With a million files in one directory, listing takes 4.7 (4.9) s on 8 cores (aef1064). In one earlier run, catching up through a watch stream took 2.2 s and
moving the directory 8 ms (`go test ./test/namespace -bench MillionFiles -benchtime 1x`).

## Directory sync

Directory to directory on one 32-core VM with one disk, at fe2f68c. Tessera uses `tessera up` with default settings.
Syncthing 2.0.15 uses its lowest delays, except in the first row. Cells are the median and the worst of three alternating runs.

| Work | Tessera | Syncthing |
|---|--:|--:|
| One 1 KiB file, p99 of 100 | 130 / 136 ms | 10 s (3 saves, default delays) |
| 10,000 files of 16 KiB | 2.7 / 2.9 s | 56.3 / 58.2 s |
| One 2 GiB file | 6.3 / 6.5 s | 10.9 / 11.1 s |
| 1-byte edit of it (64 KiB sent) | 1.8 / 1.8 s | not measured |

With a million files, a client peaks at 408 to 441 MiB while it uploads, downloads, joins or restarts (one run on 8 cores, tmpfs).

```sh
scripts/peers/benchmark-sync tessera small many large edit insert
scripts/peers/benchmark-sync syncthing --no-delay large many
scripts/peers/benchmark-sync tessera million join
```

## Later repetitions on 596f63c

Three results were worse when they were repeated after the release:

- 31,500 saves/s on 400 storage nodes had a p99 of 494 ms.
- New 64 KiB files, offered at 8,967 per second for 10 s or more, reached 5,500 to 6,800 with a p99 of 7 to 10 s. Ceph reached 6,200 to 7,900.
- A 2 GiB file synced in 5.0 to 5.5 s. Syncthing took 3.9 to 9.8 s, with a median of 4.3.
