# D61: on exFAT, an edit that kept size and mtime was destroyed

**Found by.** An independent test of data loss on the devices.

**Symptom.** With `--poll`, a tag edit was never uploaded, and a colleague's next save or deletion destroyed it.

**Cause.** The volume reports the mtime as the ctime, so the fingerprint did not change. The file was read before its replacement only after a restart.

**Fix.** [Retention](../displaced-file-retention.md) hashes every displaced file, and new bytes become a conflict copy. That replaced a read before each replacement, which delayed the colleague's change.
An idle file is found by `engine/scrubber.go`. It reads the volumes whose ctime follows a reset mtime at 4 MiB/s, a second's worth in each job, and then rests for four times the pass, between 2 s and a day.

**Proof for the rest.** After such an edit, every field of `statx` equals that of the untouched file, and polling has no events. Only the bytes differ, so no client can know it without reading them.
`synced` would need a read of the whole volume for each status request, which takes hours for an external disk. Status therefore says `synced` until the scrub arrives, which takes three days for 1 TB.
The same bytes and metadata result from damage on the medium, so the outcome is a conflict copy, which keeps both. The variant `idle` checks that.

**Test.** `TestFileWithoutACtimeIsReadBeforeItIsDestroyed`, `TestScrubFindsAnEditThatLeavesTheFingerprint`, `TestScrubIsThrottledAndSparesVolumesWithChangeTimes`.

**Cost.** Those reads keep a spinning disk awake during a pass. The position is not stored, so each pass begins at a file that the clock selects.
