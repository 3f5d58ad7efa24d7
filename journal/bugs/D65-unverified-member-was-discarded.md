# D65: the replacement of a package discarded a member unread

**Found by.** An independent test of data loss on the devices.

**Symptom.** A member had new bytes under an unchanged fingerprint, after a power loss or on exFAT. A colleague gave it a new mtime, or moved its directory so that it became ignored. The bytes were lost.

**Cause.** The planner verifies a file only if the server has other bytes for it. The assembly drops the inode in more cases.

**Fix.** Each member that the assembly does not link goes to [retention](../displaced-file-retention.md), which hashes it. That replaced a verification before the assembly.

**Test.** `TestMemberWithTheRemoteBytesIsReadBeforeItIsDiscarded`, and the script.

**Wrong guess.** The companions of a shapefile seemed to have the same gap, but that variant passed without a change.

**Cost.** One read of each such member.
