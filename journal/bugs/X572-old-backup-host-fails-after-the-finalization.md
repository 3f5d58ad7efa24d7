# X572: a backup host of 7b4767fc fails after the finalization

**Found by** an independent test of the upgrade. At cluster version 5, the old `backup run` retried for 150 s while it held the lock of the repository, and then failed.

**Cause.** It cannot read a state of version 5, and takes that error for a transient one.

**Fix.** A backup host states the version that it reads in its request for the revocations, which `backup run` of 7b4767fc also sends before it takes the lock. A gateway refuses an earlier version with 409 and names both. The request for the plan stays open, because `cluster backup` of 7b4767fc only copies the states and still works. The version is in a header, because a gateway of 7b4767fc refuses an unknown parameter.

**Test.** `TestGatewayAndBackupHostOfThePreviousReleaseAreNamed`.

**Cost.** The host must still be upgraded before it can add a restore point at version 5.
