# X243: `--object-lock` accepted a retention in governance mode

- **Found by** an independent test of the operator's tools.
- **How it showed.** In a bucket with a default retention of 90 days in governance mode, the run exited with 0, and the bucket's administrator deleted every object.
- **Cause.** The run compared only the end of the retention.
- **Fix.** Only compliance mode counts, and the run reads each retention back after it has set it. A longer one in governance mode fails the run before any transfer.
- **Rejected.** A change of the mode either shortens the bucket's retention, or makes it irrevocable for longer than the operator asked.
- **Tests.** `TestRetentionInGovernanceModeIsRefused`, and the script X243.
- **Cost.** A third request for each pack, and such a bucket cannot be used with the flag.
