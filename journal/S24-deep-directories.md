# S24: 250 nested directories delayed other saves

**Found by.** An independent test of the sync client.

**Symptom.** An unrelated file took 14 to 30 s on a loaded machine.

**Cause.** The fsync of a directory resolved each ancestor from the root again. A profile showed 47 of 53 CPU seconds there.

**Fix.** Each ancestor is resolved once. The script then measured 3.3 to 4.0 s in three runs, at a load average near 100.

**Test.** `TestCostOfAPathIsLinearInItsDepth`.

**Cost.** None.
