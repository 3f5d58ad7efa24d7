# The chaos test

## Making the checks able to fail

Each of the six deliberate defects needed something that a plain "kill nodes, then read everything back" test lacks.

| Defect | Why the obvious test misses it | What detects it |
|---|---|---|
| No fsync | SIGKILL keeps the page cache | A `faults` build logs an undo record before each write and a marker after each fsync. After the kill, uncovered writes are reverted and the oldest is torn. Buffering writes in the process was rejected, because it changes the read path |
| Two copies | Repair adds the third copy before a final audit | A monitor follows the segment files and checks each commit about 25 ms after its acknowledgement. It fires during warm-up |
| No restart recovery | A random rollback almost never meets a bare majority | The directed `stale-majority` round. One round lost 66 entries of one namespace |
| No GC fence | A commit must stay between pin and apply for a whole cycle | First attempt: pause each gateway for about 1 s. **Not detected**: only commits already in flight are held. Second: block only the gateway's traffic to the metadata nodes for 1.0 to 1.4 s, while another gateway runs GC. Two such delays lost 37 blocks. A longer delay does not help, because the device then retries elsewhere with fresh pins. With the race detector on two busy cores no cycle fits, so the test skips this case below 8 CPUs |
| No base check, dropped event | Nothing | Journal replay; the cursor check |

### Margins of detection

`TestDeliberateDefectIsDetected` with the race detector, on 14 cores shared with three to nine other test packages. No run missed its defect.

| Defect | Runs | Detected in | Violations of the expected promise | Duration of the case |
|---|--:|---|---|---|
| `skip-fsync` | 20 | Round 1 | 12 to 52 | 26 to 32 s |
| `acknowledge-two-copies` | 20 | Warm-up | 39 to 60 | 4 to 6 s |
| `skip-base-check` | 20 | Round 1 | 28 to 39 | 10 to 14 s |
| `skip-gc-fence` | 20 | Round 2 (12 runs) or 3 (8), of about 30 that fit in the timeout | 17 to 88 | 33 to 45 s |
| `skip-restart-recovery` | 21 | Round 1 | 3, one in each namespace | 196 to 199 s; 34 to 37 s in the 18 runs with a recovery timeout of 20 s |
| `drop-watch-event` | 20 | Warm-up | 5 or 10 | 4 to 36 s |

The long case is not slow detection. In an inspected run, devices reported the lost entries 5 s into the round. The two paused voters have committed entries that
the new leaders lack, and never catch up, so the cluster stays at three of five voters. The run then waits for the whole recovery timeout of 180 s before it verifies.
Ending that wait at the first violation was not built: verifying an unhealthy cluster can report violations that are only missing repairs or timeouts.

## Bugs in the checker

- **False P3.** In overloaded runs, a device deleted a file, timed out, deleted it again at a newer base and timed out again. Both
  commits match the same entry, and the checker chose the first. It now prefers one whose base was current.
- **porcupine timed out on 28 operations.** After an outage many reads of one file are concurrent and commute, which gives 2^n
  states. For each revision only the earliest-ending and the latest-starting read constrain the order, so the others are dropped.

## What it found

No safety violation in any run without a deliberate defect. It found three P7 faults and one fault in the local cluster.

On the shared development machine (load average 100 to 180) P7 failed together with generator scheduling delays of 2 s, and the
first guess was that the machine was the only cause. That was wrong: on dedicated 8-core VMs it still failed.

1. An isolated gateway kept its streams for 3 s, the allowance for an election. With reconnection, entries arrived after 3.6 to
   4.6 s, and after up to 7.1 s when an election overlapped. A gateway now ends its streams after 1.5 s if **all** its feeds are
   unconfirmed. Lowering the timeout for a single feed was rejected: every slow election would disconnect a shard's devices.
2. Without a quorum, every 503 sent a device to the next gateway. A reconnection costs about 1.7 ms of CPU on those VMs, device and
   gateway together, so 3,938 devices saturated them, timed out and backed off. The SDK now retries on one connection for 3 to
   6 s once all gateways have failed in a row. The cost: if only another gateway recovers, the device finds it that much later.
3. After a power loss all devices connect at once, and the 1.5 s connect timeout abandoned handshakes that were about to finish.
   It is 6 s once all gateways have failed.
4. A restarted gateway failed with EADDRINUSE. The local cluster assumed that ephemeral ports start at 32768; there they start at 16384.

Six runs of 240 s with seeds 107 to 112 and the default workload, one per 8-core VM, which also ran the devices:

| Version | P7 violations per run |
|---|---|
| d22bb81 | 0, 255, 14,728, 241, 2,241, 13,501 |
| With 1 and 2 (not measured separately; it also includes unrelated changes) | 0, 1, 0, 0, 0 (ended early by 4), 0 |
| With 3 as well (188e20b) | 5,172, 0, 0, 0, 4,374, 0 |

Change 3 therefore shows no measurable gain. The VMs' speed varied between runs (median save latency from 9 to 70 ms for the same
workload), and that variation is larger than the effect of every change after 1 and 2.

## The one-hour runs

Six runs of 600 s each, same seeds. None had a violation of P1 to P6 or failed to recover.

| Commit | Workload | Change before it | Faults | P7 violations per run |
|---|---|---|--:|---|
| 8995631 | default | Watch handshakes have priority | 834 | 0, 0, 0, 0, 0, 2 |
| 8e53391 | default | The failover probe has that priority too | 844 | 0, 1, 0, 2, 0, 1,489 |
| aa1b6c1 | default | A slow probe is not abandoned; a silent gateway is skipped | 811 | 0, 0, 3,230, 1, 18, 542 |
| af32609 | `peak-300.json` | Any gateway whose stream just failed is skipped | 844 | 0, 0, 0, 0, 0, 0 |
| 12711f2 | `peak-300.json` | New batching and coalescing defaults | 856 | 0, 0, 0, 0, 0, 0 |

The last two rows change the workload, so they do not show that the default workload passes; that remains open. The small counts were
single devices that rotated back to the failed gateway, which the last two changes address. The large counts coincide with CPU
saturation: in a sampled run the VM was 60 to 70% busy without a fault and over 90% during reconnection, with three to four of its
eight cores spent on the simulated devices. `--scale` leaves the 2,000-device namespace at full size, and `peak-300.json` scales it
like the rest. Not tried: TLS session tickets shared between gateways, and devices on a separate machine.

Two storage nodes that fail together stall some saves for 5 to 9 s: `control.down_delay` starts again after a control group election.

## Half an hour on a faster machine

At 4ee97c8, seeds 109, 111 and 112 of the default workload ran side by side for 600 s on one otherwise idle 32-core machine: 431 faults,
506,891 revisions read back, and no violation. Those seeds had failed on the 8-core VMs. Both the hardware and the code differ, so this does not
show which one helped, and it is not the full hour. Save p99 was 6.2 to 6.5 s, deliberate outages included.

## The default hour passes

The cause was not the size of the VMs but wasted work; see [reconnection.md](reconnection.md). Meanwhile the P7 check became stricter (c64b031), so
the counts above are lower bounds. Workload, seeds and the 8-core VMs are unchanged. These are the only two hours run since.

| Commit | Faults per run | Violations |
|---|---|--:|
| 5cb0634 | 135, 136, 127, 138, 128, 141 | 0 |
| 35ab2f7 | 144, 140, 136, 143, 131, 140 | 0 |

## More timeouts during outages

The hour of chaos had 119 failed requests on fe2f68c, 675 on 01c1830 and 1,906 on 588be37, each on other VMs. I guessed that the VMs differed.
`chaos --duration 60s --scenarios power-loss,stale-majority` on 8 cores of one machine, in alternating pairs of about 18,000 saves each, shows a small real difference:

| Seed | 107 | 108 | 109 | 110 | 111 | 112 |
|---|--:|--:|--:|--:|--:|--:|
| Failed requests, 1539901 | 3, then 0 | 1 | 4 | 5 | 3, then 1 | 1, then 3 |
| 588be37 | 14 | 2 | 4 | 8 | 22 | 11 |
| 588be37 without its additional GC repetitions | 4 | | | | 7 | 4 |

In the inspected runs nearly all are saves that reach their 10 s timeout during an outage. The save p99 was 7.0 to 7.4 s in every run, and none had a violation.
In the Raft simulation, both commits recover from a restart of all voters and from a paused majority within 60 ms of each other (median, p99 and maximum of 3,000 seeds).
The GC repetitions may explain a part. The audit relay and the per-user limit were not measured separately.

### The cause is the speed of the machine

That conclusion was wrong, and the first guess was right. The two commits of the extreme hours ran in alternation on one 8-core VM.
`taskset` then left them five cores, which is within the factor of two by which those VMs differ. Cells are failed requests.

| Run | Cores | fe2f68c (119 in its hour) | 588be37 (1,906 in its hour) |
|---|--:|--:|--:|
| 60 s of `power-loss,stale-majority`, seeds 107, 111 and 112 | 8 | 0, 2, 0 | 2, 0, 0 |
| The same | 5 | 2, 118, 244 | 1, 82, 0 |
| 600 s of all scenarios, seed 107 | 8 | 43 (19 in its hour) | 25 |

The older commit fails at least as many requests on the same machine, and either fails a hundred times as many on a slower one.

The count is that sensitive because it is a threshold. A save fails after 10 s, and `stale-majority` removes the quorum for 6 s. The election, the reconnection of
3,938 devices and the 1,800 waiting saves then take CPU time on the machine that also runs the devices. On eight cores the p99.9 of saves was 7.7 to 8.2 s, and
on five 9.0 s or more. Past 10 s, each further second fails about 300 saves. The margin also shrinks during a run: the time until `healthy` after a power loss grew
from about 5 s to about 10 s within 600 s, in both commits.

The hour on 2d6e8e2, which precedes fe2f68c, had already shown this with 858 failed requests ([independent-check.md](independent-check.md)).
The small difference in the first table did not repeat. To compare commits, use the p99.9 of saves on one machine, and not this count.
