# K23: a pipelined request lost its first bytes

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** It got 405.
- **Fixed earlier:** The cause was the parking of idle connections, which is removed ([device-channel.md](../device-channel.md)).
- **Verified by:** The reproduction script.
- **Test:** `TestPipelinedRequestKeepsItsFirstBytes`, which fails on release 596f63c.
