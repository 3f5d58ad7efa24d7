# Transfers through a proxy that buffers

## Problem

Behind a reverse proxy, the SDK abandons a bulk request after 4 s without an acknowledged byte, to leave a paused gateway. An office proxy acknowledges megabytes at once, and forwards them over a slow uplink.
Each block was abandoned and sent again while its earlier copies still filled the uplink, so 15 MB did not arrive in 90 s over 4 Mbit/s (F5).

## Options

| Option | Result |
|---|---|
| A longer timeout | It only moves the limit, and slows every failover. Not built |
| Interim responses from the gateway, or asking it for progress | Proxies need not forward the former, the question may reach another gateway, and released gateways have neither. Not built |
| The rate of earlier uploads | There is none for the first, and it is wrong once a colleague starts an upload. Not built |
| Send a second copy and keep the first | It doubles the load on the link that is the cause. Not built |
| Measure the uplink when the timeout expires | Kept |

The probe is a query for missing blocks, padded to 1/32 of the request's size. It competes for the uplink as the request does, so 32 times its duration estimates the request's, and the request gets twice that.
On a fast link the probe takes milliseconds, and a request at a paused gateway is abandoned almost as soon as before.

Single runs of the F5 script, on a busy machine:

| Setup | Time | Bytes on the uplink over payload |
|---|--:|--:|
| No buffering proxy (`--control`) | 32 s | 1.05 |
| Office proxy | 34 s | 1.11 |
| Slow link between nginx and the gateway | 33 s | 1.09 |
| Office proxy, gateway of 247be6d | 34 s | 1.11 |

An earlier run against 247be6d took 45 s and sent 1.41 times the payload. The allowance then ended at the head of a response, before its [challenge](foreign-responses.md), which is the likely cause. It now covers the challenge.

## Related timeouts

- Without a reverse proxy, a silent request is kept while its gateway answers a probe. A block upload now gives that probe 3 s instead of 0.7 s, because it queues behind the upload. This slows that upload's own failover by 2.3 s when no watch is running.
- A proxy that scans a download holds all of it first. No request can measure that, so a download may wait twice as long as the previous one did, whether that completed or was abandoned. This has a unit test only.
