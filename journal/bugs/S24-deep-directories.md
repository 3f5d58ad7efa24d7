# S24: 250 nested directories delayed other saves

**Found by.** An independent test of the sync client.

**Symptom.** An unrelated file took 14 to 30 s on a loaded machine.

**Cause.** The fsync of a directory resolved each ancestor from the root again. A profile showed 47 of 53 CPU seconds there.

**Fix.** Each ancestor is resolved once. That alone still took 3 to 11 s at load averages of 100 to 160, so Linux now resolves a parent with one `openat2`, and a download waits directly for its topmost missing directory. Three runs then took 2.9 to 3.9 s, at load averages near 300.

**Test.** `TestCostOfAPathIsLinearInItsDepth`.

**Cost.** None.
