# Falling back from the channel and the event stream

## Problem

The SDK left the channel only for a list of statuses. A proxy that answered the upgrade with 502, closed it, held it, or dropped the frames kept sync offline, although every HTTP request passed (F3).
Nothing replaced an event stream that a proxy buffered, and a client that had fallen back never returned.

## The rule

A transport is left when it delivers nothing while the next one does.

| Step | Evidence |
|---|---|
| Channel to HTTP | The connection is established, its upgrade fails or takes 2 s, and `GET /v1/me` at the same URL gets a gateway's answer. After a channel has failed without delivering a frame, the next must answer a request before it counts |
| Stream to polls | The stream fails before it has delivered for 1.5 s, without a gateway's refusal, and a read of the journal succeeds |
| One call or watch to HTTP | It has lost three channels in a row without progress. Some proxies pass small frames and close the connection at a large one |
| Back | After 4 s, doubling to 60 s, plus up to half of that. A channel is proven in the background. A stream is simply tried, which delays entries by its timeout of 1.5 s |

## Rejected

- **A longer list of statuses.** 502 also means that every gateway is down. All devices would then fall back in an outage, and return with twice the connections. The comparison with a plain request tells the two apart.
- **Proving every channel, or always racing a plain request.** That adds a request or a handshake for each device in a mass reconnection; see [reconnection.md](reconnection.md). Neither was built or measured.
- **A WebSocket ping as the proof.** A proxy may answer it.
- **Polling the list of namespaces.** It is one request, but costs a read of every shard.
- **Polling with the retries of an ordinary call.** An outage would be reported only after the retry timeout, and every device would come out of it polling.

A wrong guess: I first counted every channel that failed within 4 s. Three gateways paused in turn then moved a healthy device to HTTP, which `TestSavesAndEntriesPassNginxWhileAGatewayIsPaused` noticed. A delivered entry now resets the count.

## Refused proxy credentials

A refused password was sent 150 times in 30 s (F6), and now once. Connections present it in turns of at most 500 ms, so that parallel transfers do not each fail. A refusal is remembered for 1, 10 and then 35 minutes.
Never trying again would leave sync offline after a brief outage of the directory. `net/http` ignores a malformed `HTTPS_PROXY` and connects directly, so the SDK parses the variable itself.
