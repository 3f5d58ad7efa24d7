# U2: an old `-shm` file kept its directory from being deleted

**Found by.** An independent test of upgrades.

**Symptom.** A fragment stayed on the server.

**Cause.** An entry that this device lacks cancels the deletion of its directory.

**Fix.** Lock files and metadata that no device downloads do not.

**Test.** `TestDirectoryWithFormerlySyncedLockAndIndexFilesCanBeDeleted`.

**Cost.** None known.
