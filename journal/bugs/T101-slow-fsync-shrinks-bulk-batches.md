# T101: a slow fsync shrinks the batches of bulk writes

**Found by** uploads in blocks of 64 KiB to disks with a steady delay in each fsync.

**Symptom.** With 30 ms, 256 MiB took 36 s, against 3.6 s in 247be6d. With 600 ms, the disks wrote 64 MiB in 230 s.

**Cause.** Only batches of up to 64 KiB measured the fsync, and a disk under uploads has none. The selector aimed at batches that were shorter than the fsync, so its limit fell to the minimum of 256 KiB.
Its test had started with 24 small batches.

**Fix.** After 16 larger batches, one with a single bulk write measures the fsync. The limit now follows the rate of the transfers alone, because the former formula grew by only 1% for each batch at 600 ms.
The same uploads took 2.2 s at 30 ms. Each figure is one run on a shared machine.

**Tests.** `TestBulkWritesFillBatchesOfADiskThatHasHadNoSmallBatch` and `test/repro/storage/T101-slow-fsync-shrinks-bulk-batches`.
