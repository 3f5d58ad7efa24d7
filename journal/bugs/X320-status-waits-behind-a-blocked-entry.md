# X320: `status --wait` never returned behind a blocked entry

**Found by** an independent test of the user's commands.

**How it showed.** A new package over the quota, a move into a full project, or a deleted read-only directory left the state `pending` for good.

**Cause.** Every unsynced entry without an error of its own counted as pending.

**Fix.** The queue stores the entry on which the planner's chain of dependencies has ended. The report omits an idle entry if that one, or a member of its own document, is listed with an error. A deletion that waits for another directory is blocked once that has only blocked work. An engine of the same process says so in the registry, and another process is asked for its status.

**Test.** `TestEntriesThatWaitForABlockedOneAreNotPending`, and `TestMovesBetweenProjects/MoveToBlockedDirectory` in `test/drive`.

**Cost.** While a move waits for another process, each search asks it for one report, with a timeout of 1 s.
