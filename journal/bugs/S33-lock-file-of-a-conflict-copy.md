# S33: an open conflict copy was replaced

**Found by.** An independent test of the sync client.

**Symptom.** A second losing save replaced a copy that had a lock file. The unreleased work had fixed the same fault in packages.

**Cause.** That path looked only for descriptors.

**Fix.** It uses the common check of usage.

**Test.** `TestLosingSaveDoesNotReplaceAConflictCopyWithALockFile`.

**Cost.** None known.
