# M9: a stream caught up on one namespace at a time

**Found by.** An independent test of the metadata path.

**Symptom.** With 1,000 lagging namespaces a new revision took 8.8 s in the release. Shorter rounds had reduced that to 1.2 s, but it grew with their length.

**Cause.** A stream had one journal read at a time, and each waits for a round.

**Fix.** It has up to 16.

**Failed attempt.** Closing a stream whose reads fail at once for 3 s broke the test of random schedules, and was removed. Reads that time out already close it.

**Tests.** `TestStreamCatchesUpOnSeveralNamespacesAtOnce`.

**Cost.** A stalled stream can hold 16 pages of 256 KiB.
