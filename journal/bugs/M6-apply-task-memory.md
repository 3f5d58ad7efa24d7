# M6: a returning voter ran out of memory

**Found by.** An independent test of the metadata path.

**Symptom.** A voter with 2 GiB that had missed 200 commits of 7 MiB of changes each exited after each of three starts.

**Cause.** An apply task was bounded by the size of its entries, but held all their writes and feed frames until its end.

**Fix.** A task commits its batch, and publishes its events, after each 8 MiB of writes.

**Tests.** `TestTaskWithLargeOutputIsCommittedInSeveralBatches`.

**Cost.** None. A task is no longer atomic, but each batch holds its applied index.
