# R4: after a restore or forced recovery, a share link serves another file

Found by an independent test of the operator's tools. Links to `trailer.mov` downloaded a later `payroll.xlsx`.

**Cause.** The control group kept links to file IDs that the shard had lost, and the shard assigned those IDs again.

**Fix.** The upper half of a map version is the [history number](R6-second-forced-recovery.md). A shard learns it with the history ID, and assigns file IDs above that number times 2^32.
A link is in the same group as the map, so its history number is always lower than a new one, whatever the clocks say.

Exporting the control group first would have covered only the restore, and not the IDs that devices hold.

**Test.** `TestRestoreKeepsRemovalsAndReusesNoFileID`. **Cost.** File IDs after a recovery have 18 digits. The API has always sent them as strings.
