# X214: An exclusion followed a rename onto an unsent save

**Found by** an independent test of sync.

**How it showed.** The save was never uploaded, and status said `synced`.

**Cause.** `FollowExclusions` added the new path without looking at the local entry there.

**Fix.** The exclusion does not follow onto an entry with an unsent change. The planner resolves the collision, and status has a notice.

**Test.** `TestExclusionDoesNotFollowAMoveOntoAnUnsentSave`.

**Cost.** The renamed entry is downloaded in that case.
