# A save timed out in the setup of a test

**Found by** a run of CI: in `TestDownloadInProgressEndsWhenAccessIsRevoked`, a save of 60 MiB got 503 after `storage.request_timeout`. The same commit had passed before.

**Cause, not proven.** All clusters of a run share one disk, and test/independent and test/sync each write over 1 GB to it. Disk latency was not recorded, so a stall in the write path is not excluded.

It did not recur in 100 runs of that test at a load average of up to about 35, during which no `fsync` of a separate probe took over 0.5 s.

**Change.** Those two packages and test/httpapi run one at a time. The test and the timeout are unchanged.

**Cost.** CI takes longer.
