# T142: `get -r` waited for one retry timeout for each file in an outage

**Cause.** `transfer.Manager` records a failure per file and continues. A batch of up to 64 files asked for their block lists one after another, each for 30 s.

**Fix.** The first server error that does not concern a single entry cancels the export. With all gateways killed, it now ends after 30 s.

**Test.** `TestExportEndsAfterOneRetryTimeoutInAnOutage`.
