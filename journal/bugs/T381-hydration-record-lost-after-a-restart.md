# T381: an edit became a conflict copy after a crash and a power loss

**Found by.** New seeds of the sync simulation (8110243, with drives).

**Symptom.** A drive was killed just after it had hydrated a pinned file. An application edited the file through the next process, and the power failed before its first checkpoint. The edit became a conflict copy. Nothing was lost.

**Cause.** The engine makes the record of its own hydration durable at the end of the step. The next process read that record from the page cache, and did not fsync it.

**Fix.** The log is fsynced when it opens.

**Remaining.** An edit and a power loss within the step of the hydration itself still give a conflict copy, with a notice. An fsync before each exchange would block the engine once per pinned file, and a record written earlier would also explain damage to the stub. Neither was built.

**Test.** `TestEditAfterACrashAtAnyMomentOfAHydrationSurvivesAPowerLoss`.
