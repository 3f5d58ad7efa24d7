# The dead disk of a full node was never detected

**Found by** an independent test of durability on the servers.

**Symptom.** Three full nodes lost their disks in turn. All stayed `up`, and the cluster `healthy`.

**Cause.** The watchdog probed only after a write error, and a full node refuses writes before any I/O.

**Fix.** Any failed open, read, write or fsync starts the probes. Every 10 s the watchdog also reads the identity file past the page cache, which finds the dead or hung disk of an idle node.
That read decides if the disk has no space for a probe. A node that can read nothing does not confirm health.

**Tests.** `TestDiskErrorsSuspendHeartbeatsWithoutAReportFromTheRole`, `TestFullStorageNodeAndMetadataNodeWithDeadDisksAreReplaced`.

**Rejected.** Periodic write probes: ENOSPC would hide the failure.

**Cost.** One small read per node every 10 s.
