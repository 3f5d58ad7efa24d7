# K12: a slow `put` ended at a gateway restart

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** It did not fail over.
- **Fixed earlier:** The time in which an attempt moves bytes no longer counts against the retry timeout ([slow-links.md](../slow-links.md)).
- **Verified by:** The reproduction script: saved after 99 s.
- **Test:** `TestUploadThatOutlastsTheRetryTimeoutFailsOver`, which fails on release 596f63c.
