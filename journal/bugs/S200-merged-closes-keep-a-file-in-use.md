# S200: merged closes keep another user's file in use

**Found by.** An independent test of the fix for [D63](D63-close-hides-writer-of-another-user.md), which causes it.

**Symptom.** A colleague's revision stays pending after a process exits with two new descriptors of the file, as `flock f cat f` did for 13 of 30 files. So it did after 2,000 reads by four concurrent processes. Nothing is lost.

**Cause.** The kernel merges the two closes, so the count of descriptors stays positive. It expires after 10 minutes if the file had no watch of its own, and otherwise ends with the client.

**Fix.** After any close, the remaining count may be too high, so it keeps the file in use for 10 s only. A count that no close has touched is exact, and still lasts.
The events equal those of a process that keeps one descriptor. With [retention](../displaced-file-retention.md) the later writes of that process become a conflict copy, so the short timeout loses nothing.

**Rejected.** Dropping the whole state after 10 s. A write that follows would then not count as an unfinished render, so the state lasts 10 minutes as before.

**Test.** `TestOnlyDescriptorsWhoseCloseMayBeMissedExpire`, and the script.
