# R50: after a restore, an idle device replaced the rollback of a renamed file

**Found by** an independent test of the fix of S136, which caused it.

**Cause.** The base of a moved file was its newest revision that is an ancestor of the local file. A rollback has the content and mtime of one.

**Fix.** Among the revisions that the device has not seen, and the one before them, the latest ancestor is the base.

**Tests.** `TestRollbackOfARenamedFileSurvivesANewHistory` and `test/repro/recovery/R50-*`. **Cost.** None known.
