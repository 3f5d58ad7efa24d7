# Trash outlived the history in which it was garbage

**Found by** reading the code while making [trash durable](J15-quarantine-after-a-crash.md).

**Symptom.** Restored metadata can reference trashed blocks. A storage node that ran through the restore kept them in its trash, where they count as absent, and `gc resume` let them expire. This was not shown on real processes.

**Cause.** Only a restart returned trash to the live set. The suspension merely postponed the expiry.

**Fix.** The trash belongs to one history ID. A node that sees another restores all of it.

**Tests.** `TestAnotherHistoryRestoresTheTrash`.

**Cost.** After a restore or forced recovery, garbage takes another cycle and trash period.
