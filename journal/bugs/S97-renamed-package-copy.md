# S97: renaming the conflict copy of a package uploaded excluded members

**Found by.** An independent test of the fixes.

**Symptom.** A private directory in it was committed.

**Cause.** The fix of S34 derived the exclusion from the copy's name.

**Fix.** The copy gets stored exclusions, which follow renames.

**Test.** `TestConflictCopyOfAPackageHasTheMembersThatItsDeviceExcludes`.

**Cost.** None known.
