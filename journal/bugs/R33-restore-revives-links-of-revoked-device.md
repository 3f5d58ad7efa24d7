# R33: a restore revived the links of a revoked device

Found by an independent test of the fix of [J5](J5-recovery-undoes-revocations.md). A device that was newer than the backup had revoked a laptop. After the restore the laptop's link worked again.

**Cause.** The repetition acted as the revoking device, which the restored state refused as unknown.

**Fix.** The repetition has no actor. A separate field names the device whose own credentials it spares.

**Test.** `TestRestoreKeepsTheRevocationsThatAGatewayHasStored`. **Cost.** A field in a command of version 3.
