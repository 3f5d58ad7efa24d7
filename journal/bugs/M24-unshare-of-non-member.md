# M24: the removal of a non-member was audited

**Found by.** An independent test of the fixes.

**Symptom.** `unshare` of the wrong existing user added a `namespace.unshare` event.

**Cause.** The shard audited every accepted change of members.

**Fix.** A removal that removes nobody has no event. It still succeeds, because scripts may repeat it, and the command says truly that this user has no access.

**Tests.** `TestRemovalOfANonMemberIsNotAudited`.

**Cost.** One field of the command, so that logged commands replay as they did.
