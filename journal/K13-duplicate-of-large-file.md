# K13: a duplicate of a large file was never saved

- **Found by:** An independent test of the block path.
- **Symptom:** The SDK abandoned the commit after a minute, while the gateway verified its blocks.
- **Cause:** The gateway sends nothing during the verification, and each retry starts it again.
- **Fix:** A commit on the channel already waited for as long as heartbeats arrived ([device-channel.md](device-channel.md)), and the script passed after 71 s. Over HTTP,
  as behind a proxy that does not pass WebSocket, the timeout remained. A retry there now gets one more second for each 2 MiB that may need verification.
- **Test:** `TestCommitThroughAProxyWaitsForTheVerificationOfItsBlocks`.
- **Cost:** If the proxy sends that retry to a paused gateway, it waits for the proxy's timeout. A verification that outlasts the proxy's timeout still fails.
