# A metadata node with a dead disk was never replaced

**Found by** an independent test of durability on the servers.

**Symptom.** It stayed `up`, and its groups kept two voters beside a spare.

**Cause.** The metadata role passed no errors to the watchdog, which then saw only hangs.

**Fix.** The watchdog observes errors in the filesystem wrapper that both roles use. See [the dead disk of a full node](C38-dead-disk-of-full-node.md).

**Tests.** `TestFullStorageNodeAndMetadataNodeWithDeadDisksAreReplaced`.
