# J19: a probe could not dial after a 429

- **Found by:** A code review of the release.
- **Symptom:** A slow request would be moved off a healthy gateway.
- **Fixed earlier:** The dial policy that delayed the probe is removed ([device-channel.md](../device-channel.md)).
- **Verified by:** Reading: a probe now dials through `http.Transport`, with no delay.
- **Test:** `TestSlowRequestStaysAtAGatewayThatRefusesAnotherWith429`, which fails on release 596f63c.
