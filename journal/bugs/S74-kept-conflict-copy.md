# S74: a losing save replaced a copy that had been kept

**Found by.** An independent test of durability on the devices.

**Symptom.** `resolve --keep both` during the upload of a further losing save made that save an edit of the kept file.

**Cause.** The resolution's revision became the base of the pending save.

**Fix.** A resolution discards the base of a pending save to that copy, so it conflicts again.

**Test.** `TestLosingSaveDoesNotReplaceACopyThatWasKeptDuringItsUpload`. It failed on the unreleased code, although the original reproduction already passed there.

**Cost.** None known.
