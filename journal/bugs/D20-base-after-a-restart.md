# D20: a restart made an unread revision the base

**Found by.** An independent test of the unreleased code.

**Symptom.** After a remote `touch` and a restart, or a crash just after an installation, a stale save was no conflict.

**Cause.** The client's own hash set the atime. An unrecorded installation was adopted without pinning the base.

**Fix.** Every read by the client uses `O_NOATIME`. An adopted installation pins the base if its atime shows no read.

**Test.** `TestReadsLeaveTheAccessTime`, `TestUnrecordedDownloadIsTheBaseOnlyIfItWasRead`.

**Cost.** None known.
