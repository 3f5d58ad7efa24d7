# Admitting subscriptions, and leaving a site

## Problem

Two measurements showed that a gateway's failure handling made its own load. After a pause of the metadata nodes, 97,500 subscriptions at a gateway with two cores kept it down ([X128](bugs/X128-resubscriptions-keep-a-gateway-down.md)).
When a site was cut off or paused, entries took 8 to 11 s on idle cores ([X120](bugs/X120-devices-stay-on-cut-off-gateways.md), [X121](bugs/X121-search-waits-for-each-paused-gateway.md), [X124](bugs/X124-cut-off-gateway-holds-requests.md), [X125](bugs/X125-gateway-of-a-cut-off-site-stays-ready.md)).
The known issues had blamed a shortage of CPU time.

## Options

Only the chosen options were built here. The figures of the others are from the patches with which an independent test confirmed the causes.

| Question | Option | Result |
|---|---|---|
| How to bound the subscriptions that open | 512 workers that each serve a whole request | No save failed, at 0.6 GB. By reading, a worker also waits for the device's socket, so two devices that stop reading would hold all of them |
| | A semaphore in the hub alone | Each waiting subscription keeps a goroutine and a watchdog timer |
| | A few at once for each channel | A device with 1,000 namespaces would need hundreds of round trips, and an unavailable shard would delay its other namespaces |
| | **A queue without goroutines, whose slot ends with the first byte of the response, and a semaphore in the hub for watches over HTTP** | Chosen |
| How a device retries | One probe for the whole channel | With one shard down for long, a subscription that a split has ended would wait for its turn among the failing ones, which breaks P7 |
| | **One probe for each distinct problem** | Chosen. The gateway names the shard in the problem, unless it lacks all |
| How to pass paused gateways | Shorter hedge delays | 3.9 s with five gateways in a site. The time still grows with their number, and an overloaded gateway looks like a paused one, so a storm would get more handshakes |
| | **Other sites first** | Chosen. It adds no handshake |
| When a gateway with an expired account lease refuses | As soon as one gossip round has failed | 0.3 s. By reading, one late round under overload would then also end every stream |
| | **When the request's watchdog finds every shard isolated** | Chosen. Streams keep their four rounds |
| When a gateway is not ready | Whenever its outage is not shared | One dead gateway during a metadata outage would take all others out of the load balancer, and with them `cluster status` |
| | **When it lacks every shard and most metadata nodes, and a peer has a shard or half of the gateways are unreachable** | Chosen |

## Results

The scripts of the five bugs ran together on an otherwise idle machine with 32 cores, alternately on 2b9ec913 and on the change, three times each. The changes were not measured separately.

| Slowest delivery or response, s | Before | After |
|---|---|---|
| A site with two gateways is cut off | 8.8, 9.4, 8.3 | 2.0, 2.0, 1.9 |
| The same with 24 gateways in all | 11.4, 11.4, 11.5 | 1.8, 1.9, 1.7 |
| Two of four gateways are cut off | 3.5, 3.7, 9.2 | 2.4, 2.3, 2.2 |
| A site is cut off while fsyncs elsewhere take 0.55 s | 6.7, 7.4, 8.8 | 4.0, 3.9, 3.8 |
| A site with five gateways is paused | 10.4, 10.5, 10.5 | 2.2, 2.2, 2.1 |
| The same with 24 gateways in all | 9.9, 9.7, 10.3 | 2.1, 2.0, 2.0 |
| The 503 of a gateway that is cut off | 5.5, 5.5, 5.3 | 0.3, 0.3, 0.3 |
| X128: failed saves of 75; the gateway's peak memory in GB | 41, 0, 0; 1.1, 1.1, 1.0 | 0, 0, 0; 0.5, 0.4, 0.4 |

X128's script failed in only one of these three runs of the old code, so its memory is the clearer evidence.
One run of the site variant on the new code took 17 s, on a machine with a load average above 300. P7 still needs spare CPU time.

## What remains

- The site's loss at the full rate of saves has not been measured again.
- While any gateway was down, the watchers of an unavailable shard changed gateways every 2 s. That was later fixed as [X614](bugs/X614-devices-circle-during-a-shard-outage.md).
- Most subscriptions now [open in batches](batched-subscriptions.md), without a slot. The slots are shared by all shards, so a shard that stops answering can delay other subscriptions for up to 2 s during a storm.
