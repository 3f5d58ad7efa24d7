# S47: `status` hung on a full disk

**Found by.** An independent test of the sync client.

**Symptom.** It used a core, and ignored SIGINT.

**Cause.** It opened the state for writing, and Pebble retried a flush without end.

**Fix.** It opens the state read-only.

**Test.** `TestReadOnlyStateIsLoadedWithoutAWrite`.

**Cost.** None known.
