# The hung disk of an idle node stayed up

Found in the project's own records. The watchdog timed only calls that the node made anyway.
It now [reads the disk every 10 s](C38-dead-disk-of-full-node.md). `TestDiskErrorsSuspendHeartbeatsWithoutAReportFromTheRole` covers that read with an error, not a hang.

**Left.** On ZFS a probe may be served from that filesystem's own cache. This was not tested.
