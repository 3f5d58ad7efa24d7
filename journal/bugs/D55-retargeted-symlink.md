# D55: a stale save followed a retargeted symlink

**Found by.** An independent test of data loss on the devices.

**Symptom.** `current/comp.nk` was loaded from `v1` and saved over a colleague's file in `v2`, with no conflict.

**Cause.** Nothing here had used the file in `v2`, so it had no base.

**Fix.** When sync retargets a relative symlink, unused documents beneath the new target get the bases of their counterparts beneath the old one.

**Test.** `TestBaseFollowsARetargetedSymlink`.

**Cost.** Overwriting such a file without a read conflicts by any path.

## Absolute targets and chains

**Fix.** The old target is resolved in the local tree, and the new one in the remote tree, through up to 40 symlinks. So are the symlinks beneath them.
An absolute target is inside the directory if it starts with its real path, or with the path that the user gave.

**Test.** `TestBaseFollowsAbsoluteAndChainedSymlinks`, `TestAbsoluteTargetIsRelativeToEitherPathOfTheDirectory`.

**Rejected.** Resolving on disk would let a colleague's symlink block the client on a hung mount, and misses what is not yet downloaded.

**Open.** No base passes if the symlink is deleted and created in separate commits, if a later link of the new chain arrives afterwards, or if the chain leaves the directory.
Events name the file that was read, never the symlinks on the way. The first two would need a record, without an expiry, of each path by which a used file was reachable; that was not built.

## Closed by [supersession marks](../supersession-marks.md)

Once another device has changed or removed a symlink here, a file that a symlink names, itself or by an ancestor, loses the exemption of a first version. Its first save gets a mark unless it is an append. No target is resolved. A chain whose last link lies outside the directory is still not seen.
