# Only a gateway's response settles a request

## Problem

The SDK believed any status. After a lost reply, a proxy's 404 made sync forget a commit that had been applied, and then overwrite the user's next save (F1).
An empty 200 decoded as a zero result: `device revoke` exited with 0, and sync crashed on a commit result without files (F2).

## Options

| Option | Result |
|---|---|
| Check the content type and the body | Needed, and kept. It cannot recognize a 204, a cached response, or another server's problem document |
| A constant header on every response | A cache replays it, and released gateways lack it. Not built |
| Echo a random ID of each attempt | Kept. It binds the response to the request |
| Sign each response | TLS already excludes attackers, and a proxy that ends TLS has the token. Not built |
| Require the echo once a client has seen one | Wrong behind a balancer in a rolling upgrade, and useless for a command that makes one request |

The channel needs no ID: no other server speaks its frames, and they carry stream IDs. Its upgrade is checked like any request.

## Gateways without the echo

A released gateway quotes an unknown path in its problem, so a random path is a challenge that it already answers. A response without an ID is accepted only if the challenge
succeeds, and does not show a route on which every gateway would echo. That also serves proxies that remove headers. It costs one more request for each JSON, empty or range response over HTTP, and none on the channel.

The first design rejected the response whenever the challenge was echoed. With one old and one new gateway behind a round-robin proxy, every request could go to the old one and every
challenge to the new one, without end. Gateways therefore state that all of them echo only at cluster version 4.

**Limit.** Before that, take a proxy that answers one request with the exact bytes of an old gateway, such as a bare 204, and forwards the challenge. The client receives the same bytes as if the gateway had answered,
so it cannot tell. Refusing both would make a new client useless against a cluster that is not finalized.

## Shape

A JSON body must be an object with at least one member that its type always has. Requiring all would break a client at the first field that another release lacks.
Commits and uploads also need one result for each operation or block. A protobuf listing that is cut between two entries still decodes, so the gateway repeats its length in a header of its own.

A foreign response is handled as a 5xx problem. Callers already treat that as an unknown outcome, so only one needed a change.

## A proxy's 413

This status must stay usable, because uploads adapt to it. It counts only for a body of 4 KiB or more, and matches `ErrProxyBodyLimit`. Sync then cancels the commit under its idempotency key, with a request below that size,
before it treats the commit as refused. If the key is in use, the commit stays pending.

## Evidence

`TestNoForeignResponseSettlesAnyCall` calls every method of the client by reflection, with 41 kinds of response on four routes. The browser's `api.js` follows the same rule.
