# A14: a download outlasted a revocation, removal or purge

**Found by.** An independent test of access control.

**Symptom.** With 4 MiB blocks and a reader at 250 KB/s, the download went on for 15 s and completed.

**Cause.** Access was checked only between blocks.

**Fix.** The check is due every 2 s. It precedes each 64 KiB, and a timer runs it while a write is blocked and then aborts that write. A backup checks before
each 64 KiB too.

**Tests.** `TestLostAccessEndsWhatItStarted`.

**Cost.** A stalled download now also ends if its shard is unavailable for longer than an election.
