# The loss of a site at three quarters of the peak

## Problem

`site-loss.json --scale 0.75` kills, pauses and cuts off one of three sites in turn, under 6,750 saves/s from 45,500 devices. Each fault may cost 5 s outside the SLO, the site's return included.
[The last changes](admitting-subscriptions.md) had been measured only on idle cores. **The target is still missed.**

## Runs

One run each, on a VM with 32 cores and the data in memory. Its host withheld 0 to 30% of the CPU time, changing from second to second, and the runs were not alternated.
The later builds also have other work on reconnection and on CPU time, so no row gives the gain of one change.

| Build | Seconds outside the SLO: kill, pause, cut | Failed requests | Slowest delivery, s |
|---|---|--:|--:|
| f5b2e58f | 8, 22, 20 | 703 | 5.3 |
| The same, with metrics sampled each second | 12, 11, 14 | 0 | 3.9 |
| The changes below, with one receiving gateway at a time | 9, 15, 17 | 0 | 4.9 |
| The changes below, on d2f6c9bc | 4, 10, 12 | 0 | 4.8 |
| The same | 9, 5, 8 | 0 | 3.6 |

A save counts in the second in which it was due. The second before a fault is therefore outside the SLO too, and the report adds it to the previous fault.

## What the slow seconds wait for

| Phase | Seconds, in the last two runs | Evidence |
|---|---|---|
| Detection | About 0 after a kill, 1 after a pause, 1.5 after a cut | When the handshakes begin |
| 15,000 to 19,000 devices reconnect | 1.3 to 2.5 | Up to 13,000 handshakes a second, with 2 to 20% of the machine idle. Their saves are deferred meanwhile |
| The backlog drains | 1 to 2; 4 while the host withheld up to a quarter | 10,000 to 12,700 saves/s |
| Voters are replaced, 9 s after the fault, and move back at the return | 0 to 5 for each fault | The metadata nodes go from 2 or 3 to 7 of their 12 cores, and a commit from 27 to 60 or 110 ms. Most of these seconds had 10 to 25% of the CPU time withheld |

The first three together took 3 s for a kill, 4 s for a pause, and 5 or 8 s for a cut.

## Changes

- **Rebalancing made its own storm.** After a site's return, six gateways each sent about 50 devices to the same emptiest peer in each update, and again at each change of the cluster map.
  That peer took it for a mass reconnection and deferred 20 to 70 saves a second, which put the p99 at 300 to 400 ms in about every other second.
  A peer now gets at most 100 devices in each update from all gateways together, and several peers fill at once. Most seconds of rebalancing now defer nothing.
- **Snapshots and compactions took every core.** A metadata node with two cores received four snapshots at once and ran up to three compactions, and a batch of commits took up to 180 ms instead of 28.
  Received snapshots now share the half of the cores that sent ones had, and compactions leave one core. The worst second of a replacement had a mean commit of 220 ms before, and 99 ms in the fourth run.
  A snapshot to a node with fewer than eight cores can take longer. That cost was not measured, and no test covers the two limits.
- **A cut-off site's gateways decide 0.5 s sooner,** by their timers. They waited for their peers' reports, which they do not need when most peers are silent and the metadata nodes of their own site answer.
  The samples are too coarse to show the gain. The price is that a cut of about 1.4 s already moves that site's devices.

## Wrong guess

The first limit on rebalancing filled one peer at a time, at 400 devices a second. The returned site was then nearly empty when the next one was cut off, so 22,000 devices had to move instead of 16,000, and the slowest delivery took 4.9 s.

## What stands in the way

- CPU time. The machine also runs the devices, and has 30 to 45% idle before a fault. The reconnection and the backlog use all of that.
- The benchmark sets `repair.out_delay` to 5 s, so each fault of 15 s replaces the site's voters and moves them back, and starts a repair during the backlog. The default of 10 minutes would do neither. That was not measured here.
- T126 stays open: the slowest delivery is within 0.2 s of the promise on a contended host.
