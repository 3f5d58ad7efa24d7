# The procedure for lost identity files lost later saves

**Found by** an independent test of the operator's tools.

**Symptom.** The runbook replaced `segments` with the earlier directory, which discarded the saves made since.

**Cause.** Nothing could merge two directories of segments, whose file names collide.

**Fix.** At its start, a node moves the segments in `import/` into its store under new numbers, and verifies their records. The runbook uses that,
also for saves that went to an empty mount point, and for a directory that the old procedure set aside.

**Tests.** `TestImportMergesTheSavesFromBeforeAndAfterALostIdentity`. The reproduction script follows the new procedure.

**Rejected.** Adopting unidentified segments unasked: GC would erase those of another cluster. Refusing saves until an operator acts: one damaged node of three would stop the cluster.
