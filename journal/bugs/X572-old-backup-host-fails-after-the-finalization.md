# X572: a backup host of 7b4767fc fails after the finalization

**Found by** an independent test of the upgrade. At cluster version 5, the old `backup run` retried for 150 s while it held the lock of the repository, and then failed.

**Cause.** It cannot read a state of version 5, and takes that error for a transient one.

**State.** Open. The upgrade steps now upgrade the backup host before the finalization. A gateway could refuse the plan of a client that does not state the version that it reads.
