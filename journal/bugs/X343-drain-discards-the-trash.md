# X343: a drain discarded the trash, so a restore within `gc.trash_period` lost a current file

**Found by** an independent test of leads on permanent loss. After a purge of a superseded version and a GC cycle, its three holders were drained and removed, and an older backup was restored.

**Cause.** A handoff lists only live blocks, so a node with nothing but trash counted as empty.

**Fix.** A draining node empties its expired trash and makes the rest live, and the ordinary handoff moves it. Its reported block count includes the trash, so the drain waits for that.

| Option | Why not |
|---|---|
| Refuse the removal while the node has trash | Every drain would last three days, and operators would learn to pass `--force` |
| Hand off trash with its age | A new state in the handoff protocol, which an earlier release would not understand |

**Test.** `TestDrainHandsOffTheTrash`.

**Cost.** A drain also copies its garbage, which then stays for another grace and trash period. With `gc.trash_period=0s` nothing changes.
