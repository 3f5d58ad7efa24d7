# R65: the rename of a database and its log was two commits

**Found by** a random test of the fix of [R64](R64-renamed-database-left-its-log.md), with renames, transactions and checkpoints on two devices. With and without that fix, 23 of 400 seeds failed, most with a log beside another version or beside no database.

**Cause.** A group waits while a member is busy, and a member is busy once its move is in the commit. So the second move always took the next commit, and a colleague could open or rename the database in between.
A new log could also be uploaded at the new name before the database had moved there.

**Fix.** The moves of a group share a commit, and the upload of a companion waits for the move of its primary file. The latter alone left 8 seeds failing; both left none.

**Limit.** A device follows the move with two renames, since siblings cannot move in one. In 2 of 1,500 seeds a user checkpointed the database between them, and its conflict copy had the old log. The current version was whole.

**Wrong guess.** That the simulation split the commits for lack of job capacity. The real client split them too.

**Tests.** `TestRenamedDatabaseAndItsLogChangeInOneCommit` and `test/repro/sync/R65-*`. **Cost.** None known.
