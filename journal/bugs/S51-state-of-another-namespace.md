# S51: the state of one namespace was applied to another

**Found by.** An independent test of the sync client.

**Symptom.** After `binding.json` was deleted, sync deleted a directory in the other namespace.

**Cause.** The state does not name its namespace.

**Fix.** It is discarded whenever a new binding is written. That also covers version 1.

**Test.** `TestStateIsDiscardedOnlyWithoutItsBinding`.

**Cost.** None known.
