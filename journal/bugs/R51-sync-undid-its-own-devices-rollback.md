# R51: after a restore, sync undid a rollback by the same device's command line

**Found by** an independent test of the fix of R43.

**Cause.** The search of a file's history ended at the newest commit of this device, which was the rollback.

**Fix.** It continues past such a commit if that is an ancestor of the local file and later than all that the device knew.

**Tests.** `TestRollbackWithTheSameDeviceTokenSurvivesANewHistory` and `test/repro/recovery/R51-*`. **Cost.** None known.
