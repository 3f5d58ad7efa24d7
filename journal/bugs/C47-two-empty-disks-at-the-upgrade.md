# Two disks that were empty at the upgrade counted as copies

Found by an independent test of [the check after an upgrade](U4-empty-disks-at-the-upgrade.md). The third holder stopped during the repair, and was removed without `--force`.

The cause, the fix and the test are those of [the suspicion that one copy ended](C46-suspicion-ended-by-one-copy.md).

The script's variant `outage` applies [the trigger of C60](C60-outage-ends-a-suspicion.md). It passed before and after the final version of that fix.

**Left.** During that repair the alarm is `unchecked_blocks`, not `last_copy`.
