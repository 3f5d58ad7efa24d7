# The scrub and `fsck` verified the page cache

**Found by** an independent test of durability on the servers.

**Symptom.** Bytes changed below the filesystem went unnoticed on all three nodes until a reboot.

**Cause.** Verification used buffered reads.

**Fix.** The scrub, `fsck`, the background check of reused blocks and the check before a handoff use `O_DIRECT`. Where that is unsupported, they evict the segment first.

**Tests.** `TestVerificationReadsTheDeviceAndNotThePageCache`.

**Failed attempt.** Opening the segment for each read lowered the modelled scrub rate to 38 MB/s. The direct descriptor is now cached beside the buffered one.

**Cost.** Up to 512 more descriptors.

**Commits.** The first fix left the checksums of reused and uploaded-again blocks in the cache, so a commit could rest on three corrupt copies. They are now read from the device too (`TestReusedBlocksAreVerifiedOnTheDevice`). Each such block costs a disk read on three nodes.
