# A5: stalled uploads exceeded `gateway.buffer_size`

**Found by.** A review of release 596f63c.

**Symptom.** 1,000 stalled PUTs took 8.2 GiB.

**Fix.** Made earlier: an upload reserves its memory before it reads ([strict-input.md](../strict-input.md)).

**Tests.** `TestStalledTransfersStayWithinTheBufferSize`.
