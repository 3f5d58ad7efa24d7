# X760: the report of `gc run` omitted work that the cycle had done

**Found by** two tests that failed once each on a heavily loaded machine. `TestFullClusterRefusesSavesButRestartsReadsAndCollects` got 2,229,856 reclaimed bytes of 3,145,728, and `TestGCReturnsTheSpaceOfPurgedFilesAndAbandonedUploadsOnly` got 1,434 trashed copies of 3,078. The logs were not kept, so both causes come from reading.

**Causes.** In both, the product's report is wrong and the tests are right.

- A node with a full disk reclaims new dead bytes every second. What it reclaimed between its sweep and the cycle's last request was in no report.
- A job repeats a slice whose result it lacks, as after a timeout or a change of the control leader, whose checkpoint is up to 2 s old. The second sweep finds nothing, and reported 0.

**Fix.** A node reports the bytes that it has reclaimed since the cycle's first mark. It remembers the count of each partition's last sweep with the job's ID, and reports it again. A node that restarts during the cycle still forgets both.

**Tests.** `TestCycleReportsTheSpaceThatTheNodeReclaimedAfterItsSweep` and `TestRepeatedSliceReportsTheCopiesThatItsFirstExecutionTrashed`. The two tests above are unchanged.

**Cost.** The job's ID in each mark and sweep, which 7b4767fc ignores.
