# Sync: three faults around moves

**Found by.** The sync simulation, on seeds beyond those of CI.

**Symptom.** Seeds 70 and 89 left a file at an excluded path, where it blocked a name. Seed 1236 forked a document without a conflict. They appeared when added disk operations changed the seeds' histories.

**Cause.** 70: a directory moved while a job read the file that the move excludes. 89: a package update carried over a deleted member as an ignored file. 1236: a save at the former path of an uncommitted conflict moved on before it was linked.

**Fix.** The move waits for the job. Only untracked entries are carried over. The save takes the link of that conflict.

**Test.** They are among `regressionSeeds`.

**Cost.** None known.
