# X261: one unreadable pack stopped verification and restores

- **Found by** an independent test of scenarios from public bug reports.
- **How it showed.** After one flipped byte beneath MinIO, or one damaged ext4 inode, `verify` ended without recording anything, and no restore finished even with `--allow-damage`.
- **Cause.** Only absence, truncation and EIO counted as damage, and one entry failed a whole listing.
- **Fix.** A store reports the same errors for damage and for an outage, so the repository decides: an object is damaged if five reads in 4 s fail while a key can be read. A listing reports such an entry with an unknown size. Reads from S3 no longer use the library's retries, which would cost seconds for each block of a damaged pack.
- **Tests.** `internal/repository/read_test.go`, `TestErrorsWithWhichAServiceReportsDamageAreFailedReads`, and the script X261.
- **Cost.** 4 s for each damaged object. A service that fails one object for longer makes the next backup copy its blocks again.
