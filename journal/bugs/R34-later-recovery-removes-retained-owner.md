# R34: a later restore removed an owner whom an earlier restore had kept

Found by an independent test of the fix of [J5](J5-recovery-undoes-revocations.md), which caused it.

**Cause.** The removal of a last owner is refused, but its record stayed in the gateway's file. It succeeded in a later history that had a second owner.

**Fix.** A gateway deletes the record of a grant whose repeated revocation was refused. That also covers the last administrator.
That caused [U20](U20-retention-applied-to-every-history.md), whose fix replaces it.

**Test.** `TestRestoreKeepsTheRevocationsThatAGatewayHasStored`. **Cost.** None.
