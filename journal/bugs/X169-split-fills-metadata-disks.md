# X169: a split that did not fit filled every voter's disk, and stopped the cluster

**Found by** an independent test of the metadata core, with volumes that were 60% full.

**Cause.** The child starts on the parent's voters, and nothing compared its size with their free space. Metadata nodes did not report that space.

**Fix.** The coordinator now asks them. It refuses a split, also one of the balancer, unless each voter has three times the estimated copy free, and a reserve. The factor is the peak that the finder saw. The estimate leaves out the idempotency records, and other splits or saves may take the space, so the coordinator also aborts an uncut split when a voter reaches the reserve. The partial copy is then erased like that of any abandoned split.

**Tests.** `TestSplitStartsOnlyIfItsCopyFitsOnEveryVoter` and `TestSplitIsAbortedWhenAVoterReachesItsReserve`.

**Cost.** Some splits that would just have fitted are refused. The abort takes a second or more, which a volume of a few hundred megabytes may not have.
