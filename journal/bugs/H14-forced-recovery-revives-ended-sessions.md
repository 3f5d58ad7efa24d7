# H14: a forced recovery revived the sessions that `user disable` had ended

Found by an independent check of the promises. A user was disabled and enabled while the survivor was down. After the recovery her ended session read her files.

**Cause.** Nodes keep only the last change of a user, which was "enabled", so the recovery repeated nothing. Sessions, links and invitations end through `enabled_at`, which was lost.

**Fix.** A user record also has the times at which it was last enabled and promoted. The recovery passes the observed times, and a later one than the survivor's raises `enabled_at` or `promoted_at`.
After a restore, the gateways [disable the user again](J5-recovery-undoes-revocations.md).

**Test.** `TestForcedRecoveryKeepsMemberRemovalsAndInterruptionsOfAccess`. **Cost.** Fields in version 3.
