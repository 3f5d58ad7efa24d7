# W1: a GC report named the epoch of a repetition

**Found by** CI: `TestJobsResumeFromTheirCheckpointsWithoutTheirCallerAndLeader` got epoch 3 instead of 2.

8ab93c0 already has the fix; [jobs.md](../jobs.md#the-epoch-in-the-report) has the cause. The test passed 10 of 10 runs with the race detector at a load average of about 100 on 32 cores.
