# H36: a commit gets `missing_blocks` for a block that it carries (open)

**Found by.** An independent test of the core. `check-history` has seen it once, with a slow gateway link.

**Symptom.** After a pause of the gateway for 3.2 s, during a GC cycle with zero periods, 4 of 6 commits got 409. Nothing is lost.

**Cause.** A renewal of pins only pins the attached blocks. It does not write them again if their copies have vanished.

**Why it stays open.** No fix was tried. `runAttempt` could repeat the round of writes when a renewal reports missing blocks. That changes the save path, and needs a test that does not depend on timing.

**Test.** `test/repro/storage/H36-*`.
