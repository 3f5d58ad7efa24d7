# X622: a refused SCIM request emptied a group

**Found by** an independent test of the fix of X224, which caused it. A request removed all members and added them again in an invalid form.

**Cause.** The removals of a refused request are applied, and the invalid addition was dropped.

**Fix.** An invalid addition cancels an earlier removal of all members, as an invalid replacement does.

**Test.** `TestSCIMRemovalsAndMatching`.
