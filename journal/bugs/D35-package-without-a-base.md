# D35: a package lost its base

**Found by.** An independent test of the sync client.

**Symptom.** After a save through a temporary directory, or a resolution, the next stale save replaced a colleague's revision.

**Cause.** The package's base was unused, which no revision pins.

**Fix.** A package that receives used files is used. A resolution makes the revision on disk the base, unless the same commit replaces the package with the copy.

**Test.** `TestPackageThatWasWrittenHereKeepsABase`.

**Cost.** None known.
