# A short outage ended the suspicion of a truncated member

**Found by** an independent test of [the fix for truncated segments](C48-segment-truncated-in-a-crash.md).

**Symptom.** The member was down for 5 s during its repair. `unchecked_blocks` ended, and after two more faults `node remove` dropped the last copies.

**Cause.** The check found two copies where the map counted two, and the member counted again when it returned.

**Fix.** Only the outage of a complete member explains a missing copy. For any other stopped holder, the check uses the count that applies after its return.

**Tests.** `TestOutageExplainsAMissingCopyOnlyIfTheMemberWasComplete`.

**A member that reconciled alone** was complete although it had copied nothing, so its next outage still ended the suspicion. In the script's variant `alone`, `node remove` then dropped the last copies of 795 of 1,000 files. In a suspect partition, a reconciliation that skipped a holder now makes a member complete only when the check ends (`TestMemberThatSkippedAHolderIsNotCompleteWhileItsPartitionIsSuspect`).

**Cost.** Such a partition stays suspect until its blocks have three copies.
