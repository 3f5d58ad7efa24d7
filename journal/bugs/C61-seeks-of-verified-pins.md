# Copying many small files took a minute on hard disks

**Found by** an independent test of [the verification on the device](C40-verification-of-the-page-cache.md).

**Symptom.** With modelled seeks of 8 ms, a copy of 8,000 files of 2 KiB took 66 s instead of 1 to 3 s.

**Cause.** Each reused block was read by itself, in the order of the request.

**Fix.** A node sorts a request's records, and verifies neighbours with one read of up to 1 MiB. The same copy took 5.2 s in one run.

**Tests.** `TestVerifiedPinsOfSmallBlocksShareTheirReadsAndFindCorruption`.

**Cost.** Blocks that are over 256 KiB apart still cost a seek each, as they always did once they had left the page cache.
