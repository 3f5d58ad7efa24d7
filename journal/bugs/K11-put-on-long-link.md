# K11: `put` failed on a link with high latency

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** It ended with "no response to a probe".
- **Fixed earlier:** Acknowledged bytes count as progress, and requests are paced ([slow-links.md](../slow-links.md)).
- **Verified by:** The reproduction script: 48 MiB in 97 s, where the link needs 81 s. `TestLongLinkAdmitsRequestsAsBytesArriveOrStall` covers the pacing.
