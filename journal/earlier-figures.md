# Figures of earlier versions

The [performance page](../docs/operators/performance.md) had collected figures of 0.1.0, 0.2.0 and a dozen development builds, and a reader could not tell which described the product.
This entry keeps what left that page, with its methods and limits. "Current" and "a development build" mean builds between 247be6d and 94647ade.

## Method

- Figures are the **median (worst) of three runs**, unless stated. Unless stated, runs last under a minute and start on an empty cluster.
- **0.2.0** marks runs on development builds of this version. They were not repeated on its final code.
- **0.1.0** marks runs on the first release or shortly before. **They were not measured on the current code.** The baseline is c141a7b, the first commit that ran the workload.
- Clusters use fsync, TLS, five voters and default settings, except `repair.out_delay=5s`. Every journal and delivery is checked, and most runs read back 2% of the revisions.
- "One machine" is a VM with 32 AMD EPYC vCPUs and one virtio disk, which also runs the devices. Versions alternate, each with its own `tessera-bench`. The host withheld up to 1.5 cores in some runs. "Loaded" means that the VM also ran other work.
- Its disk slows from 1,600 to 420 MiB/s after 13 GB of writes, which allows about 9,800 saves/s. **So its runs are short, and show no sustained rate.**
- In the commands, `run` stands for `scripts/benchmark-workload`, after `go build -o bin/ ./cmd/...`.

The journal has every run of 0.1.0, on [one machine](first-release-performance.md) and on [separate machines](first-release-scaling.md).

## One machine

Runs of `peak` last 5 to 13 s. The [journal](one-machine-comparison.md) has the commands and every run.

| Saves/s | Version | Save p50, ms | Save p99, ms | Server CPU per save, ms |
|---|---|--:|--:|--:|
| 2,700 (`--scale 0.3`), no fault | 0.2.0 | 6 (7) | 14 (15) | 3.59 (3.67) |
| | 0.1.0 | 18 (20) | 35 (37) | 2.05 (2.46) |
| | Baseline | 10 (14) | 121 (709) | 6.50 (6.54) |
| 9,000 | Current | 34 (35) | 58 (59) | 1.66 (1.71) |
| | 0.2.0 | 35 (40) | 61 (73) | 1.54 (1.59) |
| | 0.1.0 | 24 (72) | 47 (565) | 1.79 (1.89) |
| | Baseline, no fault, best run | 311 | 11,141 | 2.54 |
| 18,000 (`--rate-scale 2`) | 0.2.0 | 76 (88) | 369 (664) | 1.05 (1.07) |
| | 0.1.0 | 59 (358) | 446 (3,916) | 1.12 (1.22) |

- At 9,000 saves/s, gateways use 0.97 ms per save, metadata nodes 0.35 and storage nodes 0.22. **The target, half of 0.1.0's CPU time, is missed.**
- **At 18,000 saves/s, only one run of three met the SLO.** No save failed. Servers and devices together use about 26 cores.
  On a loaded machine, three later runs of 12 s met it, with a p99 of 158 (172) ms. Three without the fault had 178 (7,176) ms.
- Nodes batch only under load. Against 0.1.0, a quiet cluster is faster and uses more CPU time, and a busy one is slower and uses less.

### A burst of renders

Six storage nodes with disks capped at 40 MiB/s receive 2.5 GB of renders beside 200 small saves per second. The data is in memory, and both versions are driven by the current `tessera-bench`.

| Figure | Current | 0.2.0 |
|---|--:|--:|
| Save p50 | 67 (68) ms | 2,441 (2,458) ms |
| Small saves' p99 | 131 (131) ms | 10 s, the timeout |
| Failed requests | 0 (0) | 374 (408) |
| Seconds outside the SLO, of 40 | 0 (0) | 34 (34) |

```sh
go build -tags faults -o bin/faults/ ./cmd/tessera
TMPDIR=/dev/shm scripts/benchmark-workload render-storm --storage-nodes 6 --set block.size=4MiB --tessera bin/faults/tessera
```

### Overload and mass reconnection

| Work | 0.2.0 | 0.1.0 | Target |
|---|---|---|---|
| 36,000 saves/s for 4 s: slowest delivery | 1.6 (1.6) s | 2.2 and 2.7 s | 5 s |
| The same: acknowledged saves per second | 20,300 (18,700) | 19,900 and 21,200 | |
| The same: save p99 after 5 s of normal load | 2.9 (4.3) s | 3.0 and 2.9 s | 250 ms; **missed** |
| 60,000 devices reconnect: slowest delivery | 3.0 (3.3) s | 3.6 (7.8) s | 2 s; **missed** |
| The same: save p99 of the devices that stay connected | 2.2 (2.6) s | 3.9 (7.3) s | 250 ms; **missed** |
| One of six gateways is paused, at `--scale 0.2` on 8 cores: slowest save; slowest delivery | 1.8 (2.4) s; 2.6 (2.7) s | Not run | 2 s |

- An overload waits on the devices, and a save fails if it waits too long: 48 (749) did in that burst. The two bursts of 0.1.0 ran on another VM.
- Devices that reconnect together subscribe first. Their saves wait until the others have connected, for up to 4 s. The handshakes alone take 2.5 s of all 32 cores.
- With cores of their own, 5,678 devices caught up in 1.0 (1.7) s from servers on 3 cores: `scripts/benchmark-overload 0-2 3-7 reconnect --scale 0.0625 --duration 17s --workers 3`.

### Renames and a busy namespace

On a loaded machine, for 6 s.

| Work | 0.2.0 | 0.1.0 |
|---|---|---|
| `run rename --plaintext --metadata-nodes 3`: renames/s | 59,956 (59,838) | 60,046 (59,851) |
| The same: save p99; CPU per rename, ms | 134 (143); 0.25 (0.25) | 99 (2,884); 0.24 (0.25) |
| `run hot-folder`, 2,000 commits/s to 2,000 devices: visible p99, ms | 227 (245) | 219 (222) |
| The same: save p99; CPU per save, ms | 29 (29); 2.36 (2.44) | 33 (36); 2.02 (2.03) |

### Other workloads on 0.1.0

| Work | Tessera | Baseline c141a7b | Peer |
|---|---|---|---|
| New 64 KiB files, for 6 s | 8,985 (8,943) per second; 1.00 ms of CPU each | 9,050 (8,948); 1.41 ms | Ceph 16.2.15: 6,586 (5,408); 1.44 ms |
| Renames | 60,091 (60,037) per second; 0.25 ms of CPU each | 0.63 ms each, at 24,000 per second | etcd 3.4.16: 17,448 (16,926) |
| One namespace with 50 writers and 2,000 devices | 2,000 commits/s; visible p99 219 (220) ms | The same rate; 204 (205) ms | etcd at 500/s: 223 (565) ms |

- **The rate of 64 KiB files does not last.** Over 10 s or more, 0.1.0 fell to 5,500 to 6,800 per second with a p99 of 7 to 10 s, while Ceph kept 6,200 to 7,900.
  One run of 0.2.0 fell to 1,900 to 3,000 after 2 s. The virtual disk is the suspected cause.
- The last row gives no ratio to etcd: it met the rate that it was offered, and its limit was not measured. It also carried no file content and used no TLS.
- That busy namespace raised other users' save p99 from 23 to 35 ms.

```sh
run block-write --plaintext --duration 6s;                  scripts/peers/run-ceph 1024 6
run rename --plaintext --metadata-nodes 3 --duration 8s;    scripts/peers/run-etcd -writers 1000 -duration 8s
run hot-folder --duration 10s;                              scripts/peers/run-etcd -writers 50 -watchers 2000 -rate 500 -duration 6s
```

## Failures

[Slow nodes](../docs/operators/slow-nodes.md#measurements) has the figures of 0.2.0 for slow and partly reachable machines.

| Fault, on one machine | Version | Command | Result |
|---|---|---|---|
| A gateway is paused behind nginx | 0.2.0 | `go test -v ./test/proxy -run Paused` | The save takes 1.2 to 1.6 s |
| A storage node is paused, then killed | 0.1.0 | `run failover` | Slowest save 0.3 (0.5) s |
| A metadata leader is paused, then killed | 0.1.0 | `run failover` | Slowest save 1.0 (1.1) s |

An hour of the [chaos test](../docs/contributors/testing.md#the-chaos-test) on 0.2.0 injected 760 faults and read back 594,492 revisions, with no violation. It checked 7,472 revocations and 305 healthy states.
The slowest delivery outside deliberate outages took 3.3 s, and 70 requests failed. It was 14 runs of 270 s on VMs with 4 or 8 cores: `tessera-bench chaos workloads/peak-300.json --rate-scale 0.5 --duration 270s --seed 300`, up to seed 313.

### The loss of a site

Three [sites](../docs/operators/sites.md) 10 ms apart share one machine. Each has a gateway, two metadata nodes and four storage nodes. The load is `site-loss --scale 0.5`, which is 4,500 saves/s and about 31,000 devices, on servers built with `-tags faults`.
Each run lasts 25 s and has one of the workload's faults, from 3 s to 13 s. The target is no failed save and 5 s outside the SLO, the site's return included.

| The site is | Failed requests | Seconds outside the SLO | Slowest delivery |
|---|--:|--:|--:|
| Killed | 0 | 3 (6) | 1.3 (1.5) s |
| Paused | 0 | 5 (5) | 3.4 (3.5) s |
| Cut off; one run of an earlier build | 0 | 3 | |

Before the fault, the save p50 was 41 to 50 ms and the p99 59 to 76 ms. The host withheld half a core in the worst run. At higher rates this machine misses the target, as [the journal](sites.md#measurements) shows.

### Repair

Twelve storage nodes on one machine carried 4,500 saves/s. No save failed. [Capacity](../docs/operators/capacity.md#repair-time-and-probability-of-loss) estimates the hours that a full disk takes.

| The lost node held | Version | Command | Three copies after `out`, s | Save p99 during the repair |
|---|---|---|--:|--:|
| 500,000 blocks of 2 KiB, on a loaded machine | 0.2.0 | `scripts/benchmark-repair workloads/repair-count.json --duration 30s` | 11.2 (11.9) | 45 (49) ms |
| The same | 0.1.0 | The same | 7.5 (7.5) | 47 (54) ms |
| 25,000 blocks of 64 KiB | 0.1.0 | `run repair-bytes --storage-nodes 12 --duration 27s` | 7.0 (7.5) | 2.02 (2.16) times the p99 before |
| The same, with disks capped at 32 MiB/s | 0.1.0 | `repair-capped`, 38 s, built with `-tags faults` | 15.6 (19.8) | 1.55 (1.58) times |

**0.2.0 repairs small blocks more slowly than 0.1.0** in these runs. The cause is unknown, and one later run took 7.6 s. With `repair.min_rate=128MiB` it takes 7.2 (7.3) s. Use such a floor only on fast disks.

## Downloads and ranges

A development build after 0.2.0, with the cluster and its clients on eight cores, 4 MiB blocks and the data in memory. **Each figure is one run on a quiet host.**
In parentheses is the worst of two other runs, during which the host withheld 28 and 76 CPU seconds. MinIO ran as one process, without network replication.

| Work | Tessera | MinIO |
|---|--:|--:|
| An uncached range of 64 KiB; of 1 MiB | 1.6 (4.2); 5.0 (17.5) ms | 2.2; 5.1 ms |
| The same through a share link | 3.3 (6.4); 6.1 (16.1) ms | 2.2; 4.0 ms |
| The same in a file of 256 GiB | 2.3 (4.7); 5.5 (19.0) ms | |
| Eight clients get 3 GiB | 2.0 (5.0) s | |
| CPU seconds per GiB in those clients, the gateway and the storage nodes | 2.35 (7.85), 1.57 (2.46), 1.10 (1.69) | |
| Eight clients put 3 GiB | 5.1 (10.2) s | |

A range of content that was saved before cluster version 4 reads its whole block. In one run on a loaded machine, 500 downloads of a 200 MB file read it from storage once.

```sh
taskset -c 0-7 scripts/measure-media --large-mib 768 --systems tessera,minio ranges
taskset -c 0-7 scripts/measure-media --large-mib 256 deep-ranges
taskset -c 0-7 scripts/measure-media concurrent
scripts/measure-media fan-out
```

## Sync

### Handing over a large file

From one synced directory to another, with eight cores for the cluster and both clients, data in memory and 4 MiB blocks. Figures are the median of three runs, with the worst in parentheses.

| Work | Seconds |
|---|--:|
| 1 GiB, with each client limited to 125 MB/s | 9.25 (9.26) |
| 2 GiB without a limit, which keeps all eight cores busy | 5.06 (7.17) |
| A render of 500 MB, written at 50 MB/s with those limits, from its close | 0.41 (0.59) |
| A render of 4 GB, written at 250 MB/s without a limit, from its close | 0.83 (0.85) |

After the close, the sender and then the receiver read the whole file once more. That adds 0.12 s per GB while it is in memory, and otherwise the time that each disk needs.
If the application finally moves its index to the start, as with `+faststart`, the receiver also writes the file again.

```sh
taskset -c 0-7 scripts/measure-media --sync-option=--upload-limit=125MB --sync-option=--download-limit=125MB --large-mib 1024 sync-handover sync-render
taskset -c 0-7 scripts/measure-media --render-mb 4000 --render-mb-per-s 250 sync-handover sync-render
```

### Large files and trees on 0.2.0

One loaded machine, with 4 MiB blocks unless a row says otherwise. Figures are the median of three runs, with the worst in parentheses.

| Work | Result |
|---|--:|
| A header edit shifts a 237 MiB clip | 4 to 5 MiB sent |
| At 10 MB/s, 10 KiB and 20 MiB follow 360 MiB of frames | 0.11 (0.11) and 2.42 (2.43) s |
| `cp` and `restore` of 20,000 directories | 0.45 (0.46) and 0.99 (1.03) s |
| `mv` of 20,000 files between namespaces | 1.19 (1.22) s |
| `conflicts` over 2,000 namespaces | 0.12 (0.13) s |
| A file grows to 4 GiB in 40 appends | The sender reads 2.7 times its size, and the receiver writes 1.7 times |
| A sync save of 100 KB at 40 ms | One round trip |
| 1 GiB at 1 Gbit/s and 40 ms, where plain TCP reaches 911 Mbit/s | `put` 848 (847), `get` 864 (860), sync 838 (712) up and 855 (852) down |
| Sync of one 2 GiB file, with 64 KiB blocks (commands in the next section) | 4.8 (5.0) s at low load, and 10.1 (11.7) s at high load |

```sh
scripts/benchmark-large-files shift overtake grow trees conflicts
sudo unshare --net scripts/benchmark-large-files link save
```

### Downloading a tree

A development build after 0.2.0, on one heavily loaded machine, with `tessera up --storage-nodes 3 --metadata-nodes 3 --gateways 1 --domains 3` and random files in the page cache.
Small files have 0.5 to 16 KB. The last column is one run over ten copies of the small files. `curl` wrote each archive to memory.

| Work | 20,000 small files | 4 files of 256 MiB | 200,000 small files |
|---|--:|--:|--:|
| `get -r` | 2.4 (3.3) s, 118 MB of memory | 1.2 (1.3) s, 50 MB | 25 s, 197 MB |
| `get -r` again, which fetches no block | 0.33 (0.38) s | 0.58 (1.03) s | |
| `ls -R` | 0.18 (0.31) s | | 2.1 s with `--json` |
| `GET …/archive` | 0.72 (0.77) s | 2.2 (2.5) s | 7.7 s |

### Beside Syncthing on 0.1.0

Directory to directory on one machine, with `tessera up` and default settings. Syncthing 2.0.15 used its lowest delays, except in the first row.

| Work | Tessera | Syncthing |
|---|--:|--:|
| One 1 KiB file, p99 of 100 | 130 (136) ms | 10 s (3 saves, default delays) |
| 10,000 files of 16 KiB | 2.7 (2.9) s | 56.3 (58.2) s |
| One 2 GiB file | 6.3 (6.5) s | 10.9 (11.1) s |
| The same, in a later series | 5.0 to 5.5 s | 4.3 (9.8) s |

```sh
scripts/measure-media --systems tessera,syncthing sync-large sync-small
```

## Memory

[Capacity](../docs/operators/capacity.md#measured-costs) has the costs per block and per revision.

| Process | Version | Memory |
|---|---|---|
| All gateways, with the 60,000 devices of `peak` | 0.2.0 | 3.6 (3.7) GiB; 4.2 (4.2) GiB at 18,000 saves/s |
| The five metadata nodes; the ten storage nodes, in `peak` | 0.2.0 | 2.8 (2.9) GiB; 644 (650) MiB |
| An idle storage node (`run idle --storage-nodes 400`) | 0.1.0 | 40.6 (40.7) MiB, of which 25 are the shared executable |
| A sync client with a million files (`scripts/measure-media sync-million`) | 0.1.0 | 408 to 441 MiB (one run) |

## An aged cluster on 0.2.0

Fourteen VMs: five metadata nodes, five machines with two storage nodes each, and three gateways, all with 4 cores, and one load machine with 8.
Their traffic passes through tunnels, and their speeds differ by up to a factor of 2. The cluster has 16 shards and 1,024 partitions.
It was aged with `tessera-bench fill` to **100 million revisions of 32-byte files**, or 30 million blocks per storage node. `metadata.log_retention` was 1 GiB, so that the state fitted the disks.
The load is `peak --scale 0.2` (1,800 saves/s) from [workers](../docs/contributors/benchmarking.md#several-machines). **Each figure is one run**, and they come from [several builds](aged-cluster.md).

| Work | 0.1.0 | 0.2.0 | Target |
|---|---|---|---|
| Empty: save p50; p99; server CPU per save | 38; 92 ms; 4.9 ms | 17; 44 ms; 6.5 ms | |
| Aged: save p99; CPU per save | 196 ms at 44 million revisions, with two voters behind | 38 to 43 ms in the median second; 8.1 to 8.4 ms just after the fill | 1.2 times the empty cluster; **CPU misses it** |
| Ingest, revisions/s | 102,000, falling to 29,000; two voters stayed behind, and one disk filled | 140,000 at first; 76,000 to 91,000 from 40 million on, with one dip to 64,000; no snapshot | Within 20%; **missed** |
| A metadata node returns after 2 minutes * | Not run | Current in 10 s, with no snapshot and no second outside the SLO | A tenth of the time away |
| An empty metadata node joins, without load | Not run | 14.2 GB at 84 MB/s | 80% of the link or disk; **missed**, bound by CPU |
| `gc run --quick` * | Not run | 86 s, with no second outside the SLO | |
| `fsck --quick` *; `cluster backup`; both without load | Not run | 168 s; 269 s | |
| A storage node is killed and goes `out` | Not run | 1 of the next 457 s was outside the SLO, with a p99 of 257 ms. The disks filled before the repair ended | No such second; **missed** |
| A storage node's start; memory * | Not run; 0.9 GiB at 13 million blocks | 0.14 s; 156 MiB | |
| Upgrade from 0.1.0, at 44 million revisions | | Each storage node builds its index in 42 to 64 s | |

\* At 60 million revisions.

## 400 storage nodes for 30 minutes on 0.2.0

**This run missed the SLO and the 5-second delivery bound.** It broke no other guarantee. It is one run, and has not been repeated since the changes that it led to.

The cluster had 400 storage nodes on 67 machines with 2 cores, 20 metadata nodes and 16 gateways with 4 cores, and five load machines.
It had 64 shards and 4,096 partitions, and was filled with 100 million revisions of 32-byte files in 284 s. The load was `peak --rate-scale 2`.
The machines were about 70% busy, tunnels included, and their hosts withheld up to 38% of their CPU time.

| Work | Result |
|---|---|
| Saves | 17,686 of 17,994 per second were acknowledged, and 333,662 failed. The median took 70 ms |
| Save p99 | 424 ms in the median second, and 10 s over the whole run. It exceeded 250 ms in 1,556 of 1,800 s |
| Deliveries | p99 0.85 s. 1.3 million of 1,700 million were late; the slowest took 66 s |
| Server CPU per save | Gateway 1.0 ms, metadata 1.8 ms, storage 2.2 ms |
| A storage machine with its full share, 5.2 million blocks and 7.7 GiB, is destroyed | Healthy after 120 s, with no failed save. Two more machines were lost later, so the disks do not confirm the repair |
| A metadata node returns after 3 minutes | No snapshot; current after about 60 s |
| `gc run --quick` over 127 million blocks | 64 s. It reported every partition as deferred to the next cycle |
| Read back | 24,576 revisions after the fill and 100,126 after the load, all intact |

Nearly all failures fell into four periods of up to two minutes, each on the devices of one load machine. Throughout the run, busy gateways sent their devices to each other.

A cluster with 65 metadata nodes was filled to 650 million revisions. Its ingest fell from 740,000 to 400,000 revisions/s as compaction grew. **No load was measured at that size, or at a billion.**

## 400 storage nodes on 0.1.0

The cluster had 400 storage nodes on 40 machines, 20 metadata nodes, 24 gateways and 16 load machines. No run broke a guarantee.

| Saves/s | Fault | Save p99, ms | Slowest delivery, s |
|--:|---|--:|--:|
| 9,000 | A storage machine is lost | 98 (101) | 0.6 |
| 18,000 | A storage machine is lost | 126 (130) | 2.6 |
| 31,500 | None | 230 (232); a later repetition had 494 | |
| 36,000 | None | 428 (one run), outside the SLO | |

**The lost machine held only 0.2 to 0.3 GB**, so these runs show failover, not a long repair. The highest rate is 54 to 64% of linear from a cluster a quarter of the size.
Offered 60,000 saves/s, the cluster acknowledged 53,184 per second in one run.

| Other faults at 9,000 saves/s, one run each | Worst second's save p99, ms | Slowest delivery, s |
|---|--:|--:|
| A gateway is killed | 102 | 0.3 |
| The leader of three shards loses power | 659 | 0.8 |
| A failure domain is cut off for 15 s | 1,770 | 2.5 |
| Two storage machines with 0.8 GB each are destroyed | 344 | 0.6 |
| 40 storage nodes join | 356 | 0.6 |

No save failed in those runs. After a power loss of every server, the last device caught up 3.3 and 3.9 s after the restart, in two runs with nearly empty stores.
When all devices reconnected at once, they missed the SLO with a p99 of 811 and 1,114 ms, and devices that stayed connected met it.

Servers were VMs with 4 cores and 16 GiB, and ten storage nodes shared one 8 GiB disk. Traffic passed through user-space tunnels with a round trip of 3 ms, which with the kernel took over half of the CPU time.

```sh
tessera init cluster --storage-nodes 400 --partitions 4096 --shards 64 --set repair.out_delay=5s
tessera-bench worker workloads/peak.json --cluster cluster.json --index INDEX --count 31 --start-at START --seed START \
  --scale 1 --rate-scale 2 --read-back-fraction 0.2 --result result-INDEX.json    # once for each worker
tessera-bench merge result-*.json --report report.json
```

## Separate machines on 7b4767fc

In this section and the next, "current" is the development of 7b4767fc. These runs used commit 81436c82. 25 machines ran 16 storage nodes each, 15 were metadata nodes and 16 gateways, all with 4 cores. Ten machines with 8 cores ran the 60,000 devices.
The machines are virtual, and their traffic passes tunnels that use their own cores. **Their hosts were crowded:** they withheld about 15% of the CPU time on average, and 50 to 60% from the slowest machines, which set the p99.

In the main run, a storage machine stops responding at second 10 of 110, at 9,000 saves/s. It holds only the data of those seconds, so the run shows failover, not a long repair. Every run is listed, in order.

| Figure | Current | 0.2.0 | Target |
|---|--:|--:|---|
| Save p50, ms | 47, 41, 33 | 59, 41, 36 | |
| Save p99, ms | 254, 184, 148 | 623, 360, 414 | 100: **missed**. Two current runs met the SLO, and none of 0.2.0 |
| Slowest delivery, s | 1.6, 2.6, 1.2 | 2.0, 1.4, 2.4 | 5: met |
| Download p99 of small files, s | 0.45, 0.46, 0.51 | 0.93, 0.65, 0.58 | 2: met |
| Server CPU per save, ms | 5.9, 5.4, 5.1 | 6.1, 5.6, 5.8 | 3: **missed** |
| Failed requests; violated guarantees | 0; 0 | 0; 0 | Met |

The other runs are single ones. **None met the SLO**, so the targets of 18,000 saves/s through a site's loss and of 27,000 without one are missed. No run lost an acknowledged save that was read back.

| Load | Save p50; p99, ms | Failed requests | Slowest delivery, s |
|---|--:|--:|--:|
| 18,000 saves/s for 30 s | 59; 270 | 0 | 1.4 |
| 27,000 saves/s for 20 s | 166; 4,981 | 229 | **6.6** |
| Three sites 10 ms apart at 9,000 saves/s for 130 s, with a burst of renders, a shard split, and a site cut off from second 70 | 86; 1,901 | 3 | **7.0** |

Above 18,000 saves/s, the processors of the storage machines are the limit. After the site was cut off, the p99 was above 1 s for 13 s, and then about 430 ms, against 260 ms before.

Filling the cluster with 100 million revisions of 32-byte files took 397 s. The rate fell from 350,000 to about 220,000 a second, and one storage machine was lost meanwhile.
**No valid run of the workload exists at that size.** The [journal](where-the-time-goes.md#the-final-design) describes two failed attempts, and shows where the time goes.

```sh
tessera init cluster --storage-nodes 400 --set repair.out_delay=5s --set metadata.log_retention=1GiB    # with sites, the default out_delay
tessera-bench worker workloads/peak.json --cluster cluster.json --index INDEX --count 20 --start-at START --duration 110s \
  --split-watchers 50ms --read-back-fraction 0.02 --result result-INDEX.json    # once for each worker
tessera-bench merge result-*.json --report report.json
```

## One machine on 7b4767fc

| Work | Figure | Current | 0.2.0 | Target |
|---|---|--:|--:|---|
| 9,000 saves/s: `run peak --duration 13s` | Save p50, ms | 35 (36) | 41 (43) | |
| | Save p99, ms | 60 (83) | 84 (99) | 60; **missed** in one run |
| | Server CPU per save, ms | 1.71 (1.74) | 1.70 (1.78) | 1.0; **missed** |
| | Memory of all gateways; metadata nodes; storage nodes, GiB | 4.4; 3.1; 0.8 | 4.0; 2.9; 0.7 | |
| 18,000 saves/s: `run peak --rate-scale 2 --duration 12s` | Acknowledged per second | 13,021 (12,782) | 17,096 (9,965) | |
| | Save p99, s | 10 (10) | 2.6 (10) | The SLO; **missed** |
| | Failed requests | 2,558 (27,575) | 0 (91,244) | None; **missed** |
| All 60,000 devices reconnect: `run reconnect --duration 20s` | Failed requests | 0 (0) | 0 (1,736) | None; met |
| | Seconds with a save p99 above 250 ms, of the 10 that follow | 10 (10) | 10 (10) | 5; **missed** |
| | Save p99 of devices that stay connected, s | 1.5 (2.8) | 1.3 (2.1) | 0.25; **missed** |
| | Slowest delivery, s | 3.9 (4.4) | 3.4 (4.2) | 5; met |

- At 9,000 saves/s, every run met the SLO. Gateways use 1.02 ms per save, metadata nodes 0.44 and storage nodes 0.25.
- **Those runs show no gain over 0.2.0.** The host withheld 0.3 cores in two of its runs and about 0.1 in the current ones. Its quiet run had a p99 of 62 ms and used 1.59 ms.
- **At 18,000 saves/s, the current version missed the SLO in every run, and did worse than 0.2.0 in two pairs of three.** The host withheld 0.1 to 2.6 cores, most in the first pair.
  In a fourth pair, both fell to under 14,000 saves/s when the disk slowed to 400 MiB/s and its write latency rose from 2 ms to 10 ms or more. The current version wrote 4% more bytes.
  With the data in memory (`--dir`), its three runs had a p99 of 238 ms, 253 ms and 10 s, and the slowest had 4,665 failed requests. One such run of 0.2.0 had 213 ms. So the disk explains [only a part](final-figures.md).
- The baseline was not run again. At 9,000 saves/s without a fault, its best [earlier run](one-machine-comparison.md) had a p50 of 311 ms and a p99 of 11 s, and used 2.54 ms per save.

![Save latency against the offered rate](../docs/images/latency-against-load.svg)

The points at 2,700 and 13,500 saves/s are single runs, with `--scale 0.3` and `--rate-scale 1.5 --duration 12s`. The second missed the SLO: it acknowledged 11,525 saves/s with a p99 of 4.4 s, and no request failed.

### The loss of a site

Three [sites](../docs/operators/sites.md) 10 ms apart share the machine. Each has a gateway, two metadata nodes and four storage nodes. The load is 4,500 saves/s from 31,000 devices, and each site in turn is away for 15 s.
The target is no failed request and 5 s outside the SLO for each fault, the site's return included. This is **one run**, and **it missed the target**.

![Saves per second and their p99 while sites fail](../docs/images/site-loss.svg)

| The site is | Seconds with a save p99 above 250 ms | The worst second's p99 |
|---|--:|--:|
| Killed | 3 | 1.5 s |
| Paused | 6 | 2.8 s |
| Cut off | 13 | 10 s, the timeout |

36 saves and 5 downloads timed out. **1,011 deliveries exceeded the promised 5 s**, and the slowest took 9.4 s; see [T126](../docs/known-issues.md). No other guarantee was violated.
The host withheld about half a core. At higher rates this machine does worse, as [the journal](sites.md#measurements) shows.

```sh
go build -tags faults -o bin/faults/ ./cmd/tessera
TIMELINE=1 run site-loss --scale 0.5 --tessera bin/faults/tessera
```

`scripts/plot-performance` draws these plots from [docs/measurements](../docs/measurements/peak.tsv).
