# H34: a refused change of a role deletes inactive links (open)

**Found by.** An independent test of the core.

**Symptom.** `PUT members/USER` with an invalid role, a wrong `expected_role` or a used idempotency key deletes the inactive links of a viewer, and adds an audit event.

**Cause.** The gateway revokes those links in the control group before the shard judges the request.

**Why it stays open.** No fix was tried. Revoking afterwards would let the links work again if the gateway crashed in between. The gateway could check the roles first, but a retry needs a lookup of its key in the shard.

**Test.** `test/repro/access/H34-*`.
