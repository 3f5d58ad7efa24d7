# S23: sync did not follow a retargeted root symlink

**Found by.** An independent test of the sync client.

**Symptom.** Sync stayed paused, and status said that no client runs.

**Cause.** The path was resolved once, at the start.

**Fix.** The supervisor resolves it again after each step and while it is paused. If it leads to a directory with the same binding that no process syncs, sync stops and starts there.

**Test.** `TestStateAndRootFailures`.

**Cost.** A path with a symlink is resolved at each step.
