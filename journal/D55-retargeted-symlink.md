# D55: a stale save followed a retargeted symlink

**Found by.** An independent test of data loss on the devices.

**Symptom.** `current/comp.nk` was loaded from `v1` and saved over a colleague's file in `v2`, with no conflict.

**Cause.** Nothing here had used the file in `v2`, so it had no base.

**Fix.** When sync retargets a relative symlink, unused documents beneath the new target get the bases of their counterparts beneath the old one.

**Test.** `TestBaseFollowsARetargetedSymlink`.

**Cost.** Overwriting such a file without a read conflicts by any path. Absolute targets and chains of symlinks pass no base.
