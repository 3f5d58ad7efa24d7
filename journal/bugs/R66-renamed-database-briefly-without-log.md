# R66: a renamed database can briefly lack its log

**Found by** the tests of the fix of [R65](R65-renamed-database-parted-from-its-log.md). Neither case is new.

**Cause.** If a database is checkpointed, renamed and given a new log between two commits, the old log is not moved along, because the new one has its name on this device.
The server then has the old database without its log until the upload ends. Separately, a colleague's device follows any move of both with two renames.

**Fix.** `moveDeletedCompanions` moves the old log also when a new local log has its name. The new log then becomes its next revision, in the commit of the database.

**Why the second case remains.** A rename changes one name, or swaps two, and a database and its log need two new names. After either order there is a state in which one has moved, and an application can open it then.
That open equals one that comes an instant earlier or later as far as any check of the client goes, since the check and the rename are separate calls. The application's changes then conflict, and both versions are kept.

**Test.** `TestRenamedDatabaseAndItsLogChangeInOneCommit` checks the log at each revision. `test/repro/sync/R66-*` passes.
