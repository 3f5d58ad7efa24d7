# K17: a commit on a reused connection timed out at once

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** It got 503 after 0.25 s.
- **Fixed earlier:** The cause was the parking of idle connections, which is removed ([device-channel.md](../device-channel.md)).
- **Verified by:** The reproduction script.
- **Test:** `TestSlowBodyOnAReusedConnectionHasNoEarlierDeadline`, which fails on release 596f63c.
