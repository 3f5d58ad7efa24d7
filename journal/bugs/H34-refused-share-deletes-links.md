# H34: a refused change of a role deletes inactive links

**Found by.** An independent test of the core.

**Symptom.** `PUT members/USER` with an invalid role, a wrong `expected_role` or a used idempotency key deletes the inactive links of a viewer, and adds an audit event.

**Cause.** The gateway revokes those links in the control group before the shard judges the request.

**Fix.** From cluster version 4 on, a link stores its creator's [role version](../revocation-outbox.md), and a role change deletes nothing. Revoking afterwards would let the links work again if the gateway crashed in between.

**Test.** `TestRoleChangeDeletesNoLinkAndRevivesNone` and `test/repro/access/H34-*`.
