# X531: the drive was synced with an outdated name

**Found by** an independent test of this round.

**Symptom.** For up to 15 s after a name had passed to a new project, `status --wait` succeeded and saves went to the former one.

**Cause.** The list of projects is polled, and nothing else renewed a known name.

**Fix.** `status --wait` renews the list first, and a name that changes is invalidated in the kernel. A request at each lookup was rejected, because it would add a round trip to file access once a second.

**Test.** `TestMovesBetweenProjects/ReusedProjectName` in `test/drive`, and the script X531.

**Cost.** One request for each `status --wait`. Without that command, a name can still be 15 s old.
