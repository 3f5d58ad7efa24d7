# Gateways that shed to each other

## Problem

In 30 minutes at 18,000 saves/s on 400 storage nodes (d802ee5), up to 13 of 16 equal gateways had the shedding alarm at once, and 60,000 devices reconnected 1.39 million times.
Four episodes had timeouts, and deliveries up to 63 s late. These were two defects.

- **The cascade.** A gateway sheds if most peers are much faster. An emptied peer is fast, and it counted, so each shed made the next more likely.
  This caused most reconnections, but few errors: the load machine without an episode had 290,000 reconnections and no save that timed out in transport.
- **The episodes.** Each was confined to one load machine, whose 14,000 devices shared a nearly saturated link. Behind a stalled link, a device dials
  another gateway every 0.25 to 1 s. After 4.5 s it closes its channel, and must then repeat the handshake, its subscriptions and its saves. That a shed began each episode is a guess.

## Gateways

A peer in its backoff no longer counts as able to take devices. While a quarter of the gateways, and at least two, are in backoff, no delay makes another shed.
[Earlier](half-failed-machines.md#healthy-gateways-shed-their-devices) such a limit was rejected, because false alarms could keep devices on a failed gateway. That cost is now accepted:
a gateway that is cut off still sheds, and devices leave a silent one by themselves.

`shedding_model_test.go` runs 16 gateways for 10 minutes with random delay spikes. Each cell has the most gateways in backoff, then the moves per device, over three seeds.

| Mean spike | d802ee5 | Threshold of 200 ms (65f9c30) | Both new rules |
|--:|---|---|---|
| 30 ms | 15 to 16; 7.5 to 10.8 | 0 to 1; 0 to 0.1 | 0 to 1; 0 to 0.1 |
| 100 ms | 16; 14.0 to 15.6 | 4 to 5; 2.9 to 3.7 | 4; 2.7 to 3.1 |
| 300 ms | 16; 18.3 to 23.4 | 12 to 14; 7.3 to 8.0 | 4 to 5; 4.3 to 4.8 |

Real clusters had 16 gateways, 4,010 devices and 600 saves/s on four cores of a loaded machine. About every 15 s, each gateway was stopped four times for 50 to 500 ms.
In one run of 50 s each, the three builds had 7,250, 1,789 and 1,836 reconnections, and a save p99 of 598, 406 and 426 ms. No save failed.
So the threshold gives the gain there, and only the model shows one for the new rules. They were not measured apart.

Longer evidence before a shed was not built. The fault with index 10 already uses all 3 s of its target.
Indexes 8 and 10 took 2 and 3 s in all four runs, on 12 cores. At 65f9c30 their medians were 1 and 2 s, on 32 shared cores. The builds were not compared under equal conditions.

## Devices behind one link

The same cluster ran in a network namespace, where `tc` (htb, with a queue of 2 MB) limited the gateways' HTTPS ports together. The load needs about 130 Mbit/s.
The link fell to 3 Mbit/s for 6 s, and then had 220. Three clusters ran at once on a loaded machine. Each cell lists every run.

| Build | Failed saves | Violations | Slowest delivery, s |
|---|---|---|---|
| d802ee5 | 2,480 | 4,983 | 11.1 |
| 386a7b5 | 2,948; 2,534 | 5,902; 4,775 | 12.2; 11.1 |
| Hedge delays double from the third pending attempt | 2,868 | 3,911 | 15.8 |
| Also, a silent channel is reported after 4.5 s but closed only after 10 s | 72; 179 | 4; 237 | 5.4; 6.9 |

I expected the dials to be the cause. Slowing them gained nothing by itself: every run had 20,000 to 23,000. Closing the channels was what prolonged the overload.
Deliveries still exceed 5 s after a stall of 6 s. A stall of over 10 s still closes every channel, and was not measured. No run stayed overloaded for minutes, as the episodes did.
