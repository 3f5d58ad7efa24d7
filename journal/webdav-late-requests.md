# WebDAV requests that arrive late

## Problem

TCP delivers a request after its client has given up, and the close may follow much later (X105). Other interfaces name a base revision or a deadline. A WebDAV request names neither, so it replaced the device's own later save.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| A revision is seen only if it is older than the connection's previous response | Clients use several connections, so an ordinary second save would often become a conflict copy |
| Close idle connections after a few seconds | It costs handshakes, and a request that meets the close fails. rclone deletes its target after a failed upload |
| Wait a few round trips for the FIN | The FIN can be lost again, and after a frozen gateway it waits for its own retransmission |
| Redirect to a URL that has the base | Clients that cannot repeat a body do not follow |
| Probe with `100 Continue` | It is a new kind of response for every client and proxy, and those of file managers cannot be tested here |
| Send the next byte of the stream early, and wait for its TCP acknowledgement | Chosen |

An open socket acknowledges new data, and a closed one answers with RST. The first three bytes of a TLS record and the first seven of an HTTP/1 response are constant, so the gateway can send one before it knows the response, and omit it later.
No layer above TCP sees a difference. The probe follows the request's reads, and the commit has their revisions as bases, so a save after the probe makes the commit conflict, and the next attempt probes again.

A probe is skipped if the previous HTTP/1 request on the connection started, or a probe was sent and answered, within 500 ms. A busy connection thus probes twice a second at most.
The first version repeated a conflicting commit 16 times, which on a loaded machine used up the constant bytes and gave 503 for a permanent conflict. The same conflict twice now ends the attempts.

## What remains

- A request whose commit meets concurrent changes in more than three slow attempts has no byte left to send, and gets 503.
- A proxy that ends TCP acknowledges the probe itself. It forwards a late request before it sees the client's close.
- A client that abandons one HTTP/2 stream and keeps its connection is detected only if its `RST_STREAM` is read before the probe ends.
- Only Linux has the counters. A gateway on another system does not probe.
