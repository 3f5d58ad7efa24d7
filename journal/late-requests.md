# Late requests

## The problem

TCP delivers a request up to a minute after its sender has closed the connection. Independent tests showed it on both legs: from a client to a gateway
([X106](bugs/X106-abandoned-request-undoes-a-later-one.md)), and from a gateway to a leader ([X103](bugs/X103-refused-change-is-applied-later.md), [X104](bugs/X104-commit-after-revocation.md)).
A save is safe from the first, because it names its base revision. A grant, a setting and a purge by path name nothing.

## From a client to a gateway

| Option | Result |
|---|---|
| The client states the version that it saw | Exact, also through a proxy. It protects only clients that change, and the scripts use plain HTTP. `expected_role` remains for roles |
| A deadline from the client's clock | Client clocks are arbitrary |
| Refuse a request on a connection that was idle | It refuses every ordinary reuse of a connection, and a new connection can be late too |
| **The gateway reads the base, and then makes a round trip to the client** | Chosen. A client that answers after the read had not given up before it, and the base refuses the command after any later change |
| **The SDK resets its connections** | Chosen too. With `SO_LINGER` 0, the kernel discards an abandoned request, also after Ctrl-C, so it cannot reach a proxy late |

On a channel the round trip is a WebSocket ping, whose pong follows any reset of the stream. On HTTP it is the [probe of WebDAV](webdav-late-requests.md), which a reverse proxy's kernel answers in the client's place.
A request that reaches a proxy late, from a client other than the SDK, is therefore still applied if the proxy has not seen the close yet.
A confirmation is reused for 500 ms, and an HTTP request gets at most three, because a probe sends a byte of the response early.

## From a gateway to a leader

| Option | Result |
|---|---|
| A deadline in cluster time, checked in `Apply` | By reading, a gateway whose clock is behind can have another median than the leader, for example with one metadata node, and every save would then expire. `Apply` would compare it with the time of the proposal, so it adds only the wait in the leader's queue to a check on arrival |
| `TCP_USER_TIMEOUT` | It does not cover a relay or a receiver that is paused |
| **A stamp in the receiver's time, checked on arrival** | Chosen. The refusal carries the receiver's time, and the sender checks the credential again and repeats the attempt. Skew costs one round trip for each pair of nodes, and no stored format changes |

A stamp lasts 2 s, and may be 1 s ahead. With the account lease of 4 s, that makes the 7 s of a revocation. Each refusal doubles the lifetime for that command, or a large one could never pass a slow link.

A lifetime alone would let a setting undo another within 3 s. The leader therefore counts the updates of operators in its term, refuses an update that does not name that count, and returns it.
The map's version cannot serve: it changes with each report, and not with a setting that keeps its value, which is the case of X341.

## What remains

- A command that a leader has accepted in time can be committed later, if it waits in the shard's queue or the shard loses its quorum just then. A barrier in every shard would end that, and would refuse each revocation while any shard is down.
- The costs were not measured. A save gains two fields, a read of the clock on each side, and no round trip.
