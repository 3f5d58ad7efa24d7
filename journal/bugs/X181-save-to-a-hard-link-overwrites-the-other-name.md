# X181: a save to a hard link went to its other name

**Found by** an independent test of the drive.

**Symptom.** After a colleague had saved the second name of a linked file, reads of that name missed the revision, and a save of it was committed to the first name.

**Cause.** The drive took an exchange for an eviction if the node was still at its first location, which is not the exchanged one.

**Fix.** It compares the identity at the exchanged path. After a replacement or a removal it also detaches the other names of the node, because an open between the change and the kernel's invalidation names only the node. Such an open now gets ESTALE, and the kernel repeats the lookup.

**Test.** `TestChangeOfOneHardLinkDoesNotLeadToTheOther` in `internal/device/drive/fusefs`, and the script X181.

**Cost.** The other names are looked up again.
