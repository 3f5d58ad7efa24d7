# U33: `cluster restore` hung without output if a metadata node died

**Found by** an independent test of the operator's tools.

**Cause.** A restore has no overall timeout, because its duration depends on the backup. Each of its steps retried an unavailable node without limit.

**Fix.** The creation of the groups, each imported chunk and the first map fail after 2 minutes, and name the node or group. The command can then be repeated.

**Tests.** `TestCreationOfGroupsFailsIfANodeStaysDown`, `TestImportFailsIfAGroupHasNoLeader` and `test/repro/recovery/U33-*`. **Cost.** A restore no longer outlasts a longer loss of a quorum by itself.
