# X182: an idle project was synced before the drive had connected

**Found by** an independent test of the drive.

**Symptom.** After a start, `status --wait` succeeded at once, and the pinned directory then had an old version offline.

**Cause.** An idle project answered with the report that it had stored.

**Fix.** After a start or a reconnection it is `pending` until the server has confirmed that its cursor is the end of the journal. Otherwise its engine opens.

**Test.** `TestIdleProjects/IdleProjectIsNotSyncedUnheard` in `test/drive`, and the script X182.

**Cost.** One request for each idle project at each start and reconnection.
