# D34: a partial losing save replaced an earlier conflict copy

**Found by.** An independent test of the sync client.

**Symptom.** An application saved one chapter of a package and then another, or appended twice. The first edit was then in neither version.

**Cause.** The second save was made on the installed winner, but counted as a continuation of the copy.

**Fix.** A copy is reused only if each of its files is in the new save, is a past revision of the original, or was written again other than by an append.

**Test.** `TestPartialSaveOfAPackageKeepsTheEarlierConflictCopy`, `TestLosingAppendKeepsTheEarlierConflictCopy`.

**Cost.** More copies for such applications, and a hash of up to 256 MiB for each file that has grown. A write into the middle of a file that its program has never read still passes for a whole save.
