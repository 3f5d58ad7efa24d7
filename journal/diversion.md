# Diverting devices from a slow gateway

## Problem

[On separate machines](where-the-time-goes.md), two of 16 gateways had over 50% steal. Their block writes took 100 ms at the median, against 9 to 18 ms elsewhere.
That was under the 250 ms at which a gateway sends all its devices away, so each kept a sixteenth of the saves. Admission deferred 60 of them a second, and the cluster's p99 was 9 s while 14 gateways were half idle.

## Options

| Option | Outcome |
|---|---|
| A lower threshold for sending all devices away | Not built. It caused the [cascade](shedding-cascade.md), and it moves thousands of idle devices for the sake of a few busy ones |
| Admit more on a starved gateway | Not built. That machine was 90% busy, so its saves would still miss the SLO |
| Move a device when it makes a request (chosen) | Requests sample devices by their rate, so the busiest leave first. Each move lowers the delay, and the moves end when the gateway matches its peers |

A gateway compares the lowest of its last three means with the highest of each peer's, so noise favours staying. Half of the peers must be faster, which bounds the number of gateways that divert.
It names the target, because a random one may be slow too.

## Measurements

From second 10 of `peak` on 400 storage nodes, three gateways and four storage machines are stopped for a random 60% of the time, in stops of 12 to 108 ms. One run each.
The new version also has the parallel writes and the shorter rounds.

| Seconds 20 to 40 | Before | After |
|---|--:|--:|
| Save p99, ms | 338 | 148 |
| Worst second's p99, ms | 1,524 | 196 |
| p99 of the commit phase, which parallel writes do not affect, ms | 113 | 47 |
| Saves a second at each slow gateway | Not moved | 27 to 118, of 560 |
| Seconds outside the SLO in the whole run | 27 | 4 |

The slow gateways kept 60 to 75% of their devices. In `diversion_test.go`, equal gateways move no device at any load, and four slow ones cost under one move per device in 10 minutes.

## Limits

A gateway with under 30 small writes a second has no measurement, and does not divert. A device that saves rarely moves only after one slow save.
