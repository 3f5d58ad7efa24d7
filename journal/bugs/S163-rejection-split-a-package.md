# S163: a rejection split a package

**Found by.** An independent test of the fixes.

**Symptom.** `--restore-deletes` left a conflict copy without the held member.

**Cause.** The fix of S133 rejected single files.

**Fix.** A package or group that also has changes which are not held becomes a whole conflict copy.

**Test.** `TestRejectionKeepsAnEditedPackageWhole`.

**Cost.** None known.
