# H17: an interrupted forced recovery undid a revocation permanently

Found by an independent check of the promises. The survivor crashed just after the control group served, and the repeated command found no node that still had the revocation.

**Cause, fix, test and cost** are those of [R17](R17-revoked-token-works-during-recovery.md): the revocations are now durable with the new membership. Only the script crashes the survivor.
