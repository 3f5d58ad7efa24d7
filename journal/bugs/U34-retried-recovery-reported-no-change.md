# U34: a retried `force-recover` reported that nothing had changed

**Found by** an independent test of the operator's tools, which restarted the gateway during the recovery. The command printed neither what to check nor that GC was suspended. `--force` had the same output.

**Cause.** The retry finds every group with a leader, and the command took an empty list of groups for no change.

**Fix.** It reads the history ID first, and warns unless the result has the same one.

**Rejected.** A request ID on the server changes the wire format, and would have to survive the coordinator.

**Tests.** `TestForceRecoverReportsANewHistoryWithoutRecoveredGroups` and `test/repro/recovery/U34-*`. **Cost.** Up to 5 s more. After a retry the groups are only in the audit log.
