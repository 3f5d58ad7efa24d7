# U25: the audit log said that a removed member had removed himself

**Found by** an independent test of the fix of [J5](J5-recovery-undoes-revocations.md).

**Cause.** A gateway repeats a removal with the member's own authority, and the event named that user.

**Fix.** The command is marked as repeated. Its event has no user, and says "repeated in a new history".

**Tests.** `TestRepeatedRemovalIsNotAttributedToTheMember` and `test/repro/access/U25-*`. **Cost.** A field in version 3.
