# R52: a lost save beneath a directory that was renamed after the restore became a conflict copy

**Found by** an independent test of the fix of S136, which caused it.

**Cause.** The ancestors of a file are archived under its path, which the followed move changed.

**Fix.** They move with the directory, unless a local entry has the new path.

**Tests.** `TestLostSaveFollowsADirectoryThatANewHistoryHasRenamed` and `test/repro/recovery/R52-*`. **Cost.** None known.
