# `fsck` reported damage after a change of leader

**Found by** an independent test of the upgrade and the operator's tools.

**Symptom.** Healthy storage nodes were skipped with "context canceled".

**Cause.** The cancellation of a slice was recorded as an absence of the node, for all slices of the job. An absence also dated from the start of the call, which used up the wait of 15 s.

**Fix.** A cancelled call records nothing. An absence dates from the failure, and calls that began before it do not extend it.

**Tests.** `TestCancelledSliceDoesNotMakeANodeAbsent`.
