# U6: a backup that is killed in its last steps leaks a copy, or blocks the next one

Found by an independent test of the operator's tools. A kill during the join left a hidden temporary file beside the backup. A kill during the cleanup made every later backup refuse.

**Cause.** The temporary file was outside the checkpoint directory. The cleanup could delete the plan first, and a directory without a plan counted as someone else's.

**Fix.** The join happens in the checkpoint directory. A directory without a plan is reused if all its files have the names that the command gives.

**Test.** `TestCheckpointWithoutAPlanIsReplacedUnlessItHoldsOtherFiles`, for the second case. **Cost.** None.
