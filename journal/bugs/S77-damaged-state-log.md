# S77: a damaged state log made a device undo a rollback

**Found by.** An independent test of durability on the devices.

**Symptom.** One flipped byte dropped fsynced batches, and a download looked like an edit.

**Cause.** Pebble takes damage in its last log for the end.

**Fix.** Durable saves are counted in the database and in a file beside it. If the database has fewer, it is rebuilt by a merge.

**Test.** `TestDamageToAnyByteOfTheLogLosesNoDurableSaveSilently`.

**Cost.** One small write per durable save; a new key and file in the state.
