# H9: the SDK abandoned a channel whose bytes were moving

- **Found by:** An independent test of the unreleased code.
- **Symptom:** `get` of 200 KiB failed at 40 kbit/s.
- **Cause:** Only a frame header counted as activity, and one frame took longer than the heartbeat timeout.
- **Fix:** Each read from the socket counts, below TLS. The body of an HTTP response had the same granularity of one TLS record, and uses the same signal.
- **Test:** `TestChannelOutlastsAFrameThatArrivesSlowerThanItsTimeouts`. It does not cover HTTP.
- **Cost:** One atomic load for each read.
