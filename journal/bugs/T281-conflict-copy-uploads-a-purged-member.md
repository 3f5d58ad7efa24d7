# T281: a conflict copy uploaded a purged member after a cluster restore

**Found by** running the scripted restore tests with drives.

**Symptom.** A member of a package was saved and purged after the backup. After the restore, a device made a conflict copy of the package, with the purged content in it.
The first guess was that this needs a drive. It happened with synced directories too, if the package was in the backup and had another lost save.

**Cause.** The purge counts as a deletion on the server, and the resubmission as a local change, so the package had concurrent changes.

**Fix.** The lost change records the purge, and the planner removes that member before any action on its package or group. An edited member is kept.

**Test.** `TestPurgedMemberIsNotUploadedInAConflictCopyAfterAServerRestore` in `test/syncsim`.
