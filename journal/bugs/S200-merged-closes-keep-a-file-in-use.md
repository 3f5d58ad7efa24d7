# S200: merged closes keep another user's file in use (open)

**Found by.** An independent test of the fix for [D63](D63-close-hides-writer-of-another-user.md), which causes it.

**Symptom.** A colleague's revision stays pending after a process exits with two new descriptors of the file, as `flock f cat f` did for 13 of 30 files. So it did after 2,000 reads by four concurrent processes. Nothing is lost.

**Cause.** The kernel merges the two closes, so the count of descriptors stays positive. It expires after 10 minutes if the file had no watch of its own, and otherwise ends with the client.

**Fix, in part.** A write through a later descriptor no longer renews the 10 minutes. Test: `TestOnlyDescriptorsWhoseCloseMayBeMissedExpire`.

**Why it stays open.** The events equal those of a process that keeps one descriptor. A short timeout, or undoing that fix, would destroy its later writes.
