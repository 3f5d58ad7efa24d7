# R53: a lost save that had deleted a member became a conflict copy if its package was also renamed

**Found by** an independent test of the fix of U22.

**Cause.** The deleted member was recorded under its path.

**Fix.** It is recorded under its file ID.

**Related.** The same test saw conflict copies for a database that was renamed and then checkpointed, and from a device that was stopped from before such a save until after its resubmission. No content was lost. They are [R64](R64-renamed-database-left-its-log.md) and [R63](R63-stopped-device-copied-a-superseded-package.md).

**Tests.** `TestLostSavesAndMovesBesideADeletionSurviveAServerRestore` and `test/repro/recovery/R53-*`. **Cost.** None known.
