# K18: a call in a watch handler failed over after a minute

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** Only the blocked reader of the stream could detect the silence.
- **Fixed earlier:** The channel detects it apart from the handler ([device-channel.md](../device-channel.md)).
- **Verified by:** The reproduction script: 1.2 s.
- **Test:** `TestCallInAWatchHandlerLeavesASilentGateway`, which fails on release 596f63c.
