# The timeout of an fsck job counted injected outages

**Found by** a run of CI on a loaded machine, twice: `TestPromisesHoldUnderFaults/jobs` waited 3 minutes for an fsck.

**Cause.** In the second run, the job succeeded after about 200 s. It spanned eight leader changes, and 41 s in which the test had stopped every node to scan the disks. The final fsck, without faults, took about 100 s on the same shared disk. A slower machine also makes the test longer, and so stores more blocks.

**Fix.** The test was wrong: it bounded the speed of the disk, which no guarantee does. A job must now finish another partition every 3 minutes. Its progress still must not decrease, so a stuck or restarting job fails. `make test` also starts the packages that load the disk most at different times.

**Cost.** This test no longer notices an fsck that is only slow.
