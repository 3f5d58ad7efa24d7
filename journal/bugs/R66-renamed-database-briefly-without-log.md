# R66: a renamed database can briefly lack its log (open)

**Found by** the tests of the fix of [R65](R65-renamed-database-parted-from-its-log.md). Neither case is new.

**Cause.** If a database is checkpointed, renamed and given a new log between two commits, the old log is not moved along, because the new one has its name on this device.
The server then has the old database without its log until the upload ends. Separately, a colleague's device follows any move of both with two renames.

**Attempt.** The fixes of R64 and R65 cover the other orders. Moving the old log onto the name of the new one, in `moveDeletedCompanions`, should end the first case. It was not tested, so it is not in the code.
The second has no fix, because siblings cannot move in one rename.

**Test.** `test/repro/sync/R66-*` shows the first case, and is expected to fail.
