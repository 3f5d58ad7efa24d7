# M12: a member who was added again got the earlier removal

**Found by.** An independent test of recorded client histories.

**Symptom.** 29 of 30 new streams at a briefly paused gateway ended with `namespace_not_found`.

**Cause.** A delayed removal closed streams whose access check came after it.

**Fix.** The check returns the shard's feed position, and a feed message ends at a removal, so it has that removal's position. Only a later removal ends the
stream.

**Tests.** `TestOnlyARemovalAfterTheAccessCheckEndsAStream` and `TestFeedMessageEndsAtThePositionOfItsRemoval`.

**Cost.** One field between nodes.
