# The hung disk of an idle node stayed up

Found in the project's own records. The watchdog timed only calls that the node made anyway.
It now [reads the disk every 10 s](C38-dead-disk-of-full-node.md). `TestDiskErrorsSuspendHeartbeatsWithoutAReportFromTheRole` covers that read with an error, not a hang.

**A filesystem with its own cache**, such as ZFS, answers that read. On bindfs over a frozen ext4, an idle node stayed `up`. Every probe now also writes and fsyncs a file (`TestHungIdleDiskIsDetectedAlthoughReadsAreCached`).

If only reads hang, such a cache still lets the recovery probes succeed. So each failure soon after a recovery quadruples the required probes, up to 15 minutes of them, and the node is replaced (`TestDiskWhoseReadsHangAfterEachRecoveryStaysDownLongEnoughToBeReplaced`).
My first version took a call from before the recovery for a relapse, and `TestHungDiskSuspendsHeartbeatsWithoutFlapping` failed. ZFS itself was not available.

**Cost.** One fsync of 8 KiB every 10 s on each storage and metadata node. A disk that failed repeatedly returns later, unless its node restarts.
