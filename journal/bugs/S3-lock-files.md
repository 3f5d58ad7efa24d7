# S3: lock files that did not protect their document

**Found by.** An independent test of the sync client.

**Symptom.** A stale save won when two devices created the same lock file, and under the lock files of Affinity and InCopy.

**Cause.** The unreleased work had fixed the first case. The other two names were unknown.

**Fix.** `NAME~lock~` and the `.idlk` files of all InDesign and InCopy documents are lock files.

**Test.** `TestLockFilesOfAffinityAndInCopyKeepADocument`.

**Cost.** `*~lock~` is no longer synced.
