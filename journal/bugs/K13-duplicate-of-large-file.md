# K13: a duplicate of a large file was never saved

- **Found by:** An independent test of the block path.
- **Symptom:** The SDK abandoned the commit after a minute, while the gateway verified its blocks.
- **Cause:** The gateway sends nothing during the verification, and each retry starts it again.
- **Fix:** A commit on the channel already waited for as long as heartbeats arrived ([device-channel.md](../device-channel.md)), and the script passed after 71 s. Over HTTP,
  as behind a proxy that does not pass WebSocket, the timeout remained. A retry there now gets one more second for each 2 MiB that may need verification.
- **Test:** `TestCommitThroughAProxyWaitsForTheVerificationOfItsBlocks`.
- **Cost:** If the proxy sends that retry to a paused gateway, it waits for the proxy's timeout.

## Beyond the timeout of a proxy

- **Symptom:** A verification that outlasted the proxy's timeout still failed, because each retry started it again.
- **Fix:** A gateway keeps the verified batches of a canceled request under its idempotency key. The retry pins those from memory, as the renewal after any long
  verification does. The SDK retries a proxy's timeout for as long as the verification may take.
- **Rejected:** Leaving the rest to the scrubber after some seconds, which acknowledges unverified duplicates.
- **Test:** `TestOnlyARetryContinuesAnInterruptedVerification`, `TestCommitIsRetriedWhileAProxyInterruptsItsVerification`.
- **Cost:** Gateways do not share that progress, so a proxy that rotates among them multiplies the time.
