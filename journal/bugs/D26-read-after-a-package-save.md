# D26: a read after a stale save canceled its conflict

**Found by.** An independent test of the sync client.

**Symptom.** Playing a file of a package just after a stale save let that save replace a colleague's revision.

**Cause.** The read advanced the base before the save was checked.

**Fix.** A read of a package with uncommitted writes counts only for the files that are written after it. Ignoring the read instead would make a conflict whenever an application appends to a log before it loads.

**Test.** `TestOnlyAnEarlierReadAdvancesTheBaseOfAPackage`.

**Cost.** That read is not stored, so a restart before the commit can give a needless conflict copy.
