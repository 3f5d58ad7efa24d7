# S29: `status` disabled backup detection

**Found by.** An independent test of the sync client.

**Symptom.** After `status` on a restored directory of over 8,192 files, sync reverted the server.

**Cause.** The scan of `status` saved its progress.

**Fix.** Its engine is read-only, in the one function that saves.

**Test.** `TestStatusOfAStoppedClientWritesNoState`.

**Cost.** None known.
