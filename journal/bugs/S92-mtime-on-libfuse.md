# S92: an idle device committed its download time

**Found by.** An independent test of the fixes.

**Symptom.** On bindfs a download did not get its mtime, and a later rename committed the wrong one.

**Cause.** libfuse 2 ignores `utimensat` with `UTIME_OMIT`.

**Fix.** The call passes the current atime.

**Test.** `TestModifiedTimeIsSetOnLibfuse`, which needs root and `bindfs`.

**Cost.** None known.
