# R11: a restore accepts a node with data outside the control group

Found by a review. With seven metadata nodes, one of which was not emptied, the restore copied that node's shards to the others, and every later attempt failed too.

**Cause.** A node counted as empty if it had no map.

**Fix.** Each node reports its [lineage](R2-old-disk-after-restore.md) once its storage is open. Data is accepted only as that of an interrupted attempt: all of one lineage, which
supersedes the backup's and has a replica of the control group. An attempt therefore creates that group first.

**Test.** `TestRestoreAcceptsOnlyTheDataOfAnInterruptedAttempt`. **Cost.** One more round of calls in a bootstrap or restore.
