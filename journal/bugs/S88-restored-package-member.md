# S88: a detected restore undeleted package members and tables

**Found by.** An independent test of the fixes.

**Symptom.** They were committed under their old names.

**Cause.** The fix of S35 skipped members of packages and groups.

**Fix.** Such a member makes its whole document a conflict copy. Where the evidence of a restore is weak (S81), an added entry is doubted if the server has a history at its path.

**Test.** `TestRestoredBackupUndeletesNoPackageMemberOrTable`.

**Cost.** None known.
