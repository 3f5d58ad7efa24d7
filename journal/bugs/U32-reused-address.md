# U32: a storage node at a dead node's address answered for it

**Found by** an independent test of the operator's tools.

**Symptom.** Until the dead node was marked down, `fsck` counted the other node's copies twice, and `gc run` reported no skipped node.

**Cause.** The calls of repair, GC and fsck trusted the address in the map.

**Fix.** Such a call compares the node ID in the peer's certificate before it sends the request.

**Tests.** `TestNodeAtTheAddressOfAnotherDoesNotAnswerForIt`, and `test/repro/storage/U32-*`.

**Limit.** A cluster without TLS has no certificates to compare. A node ID in each request would cover it, but changes the wire format.
