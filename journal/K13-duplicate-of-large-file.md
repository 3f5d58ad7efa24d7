# K13: a duplicate of a large file was never saved

- **Found by:** An independent test of the block path.
- **Symptom:** The SDK abandoned the commit after a minute, while the gateway verified its blocks.
- **Fixed earlier:** A commit on the channel waits for as long as heartbeats arrive ([device-channel.md](device-channel.md)).
- **Verified by:** The reproduction script: saved after 71 s. `TestWaitingRequestGetsHeartbeatsAndItsCreditReturnsAfterAReset`.
- **Remaining:** By reading, the timeout still applies to a commit over HTTP, as behind a proxy that does not pass WebSocket.
