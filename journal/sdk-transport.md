# The SDK's connections and failover

## Problem

Saves must resume within 2 s of a gateway pause, so the SDK has to leave a silent gateway quickly. The first version did that on `http.Transport`: a request silent for 1 s sent a probe with a 600 ms timeout, and a watch stream silent for 1.5 s reconnected.

With 60,000 devices this collapsed, even on an idle 32-core machine (`peak`, 20 s, commit `3459d7d` and its parent; three more runs did not end within 150 s):

| Run | Watch reconnections | Save p99 |
|---|--:|--:|
| 1 | 1,007,994 | 32.5 s |
| 2 | 1,248,818 | 33.3 s |
| 3 | 1,172,943 | 38.3 s |

My first guess was other load on the machine. That was wrong: the state was metastable. One stall made probes fail; each probe and each retry needed a TLS handshake; `http.Transport` finished abandoned dials and pooled them; the gateways reached their descriptor limits. It did not end when the load stopped.

## Steps

All are single runs of `peak` at 9,000 saves/s on a shared machine, and server changes landed between them, so they show the direction and not each change's exact gain.

| Change | Result |
|---|---|
| Own connection pool on the caller's goroutine: dials end with their attempt, at most three at once, one gateway's connections at a time, heartbeats replace probes, session tickets | Still collapsed: 197,474 reconnections, 64% of generator CPU in dials |
| Make before break: keep reading a silent stream until another gateway has answered | No collapse on a saturated machine: 287 reconnections, no failed save, p99 651 ms |
| Wait 25 ms for a busy connection before dialing another | Aimed at the remaining handshakes, 7% of gateway and 16% of generator CPU; not measured alone |

Making handshakes cheaper was not enough. What mattered is that a false alarm destroys nothing: when every gateway is slow, the old stream delivers before a new connection is up.

## Cost

The SDK writes its own request header and does not read `HTTPS_PROXY`; a caller can supply `DialContext`. `net/http` still parses responses.

## Huge pages: no gain

Profiles showed a cache miss in every layer of a delivery, and touching 1 GiB took 0.07 s with huge pages against 0.61 s without. Backing the Go heap with them (the commit "Try huge pages for the heap of gateways and metadata nodes") gave, at half of `peak` and one run each, 1.32 against 1.24 ms of gateway CPU per save and 0.74 against 0.77 ms in the generator. Two runs of one binary differed by as much, so it was removed.

## Listings

Listing a directory of a million files was the slowest metadata operation: 20.0 s, with the shard, the gateway and the SDK's JSON decoder taking turns on pages of 1,000. The page token now comes first in the response, so the SDK requests the next page while it decodes, and later pages hold 10,000 entries. Together that gives 10.3 s (`go test ./test/namespace -bench . -benchtime 1x`, one run each on a busy machine). The shard's reads and the gateway's encoding are still sequential.

## Later

[The device channel](device-channel.md) has replaced the direct HTTP path, parking, and the SDK's own pool and dial policy. Their code is at 596f63c.
