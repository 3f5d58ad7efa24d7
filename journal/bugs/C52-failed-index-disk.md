# A failed `--index-directory` disk raised no alarm

**Found by** following a lead from an independent test.

**Symptom.** With that filesystem shut down, the nodes kept their whole index in memory, and the status had no alarm. If the directory could not be created, they did not start.

**Cause.** The watchdog probes only the data directory, and failed flushes raised an alarm only above a million changes.

**Fix.** A failed flush to a separate directory raises an alarm. A node that cannot write there at its start builds the index in its data directory, and says so in an alarm.

**Tests.** `TestFailedIndexDirectoryRaisesAnAlarmAndDoesNotPreventAStart`.

**Cost.** One rebuild at that start, and another when the disk is back.
