# Sync: a scan applied the exclusion of another directory

**Found by.** The sync simulation, on seeds beyond those of CI.

**Symptom.** In seed 11270, an idle device marked a file as a conflict.

**Cause.** While a scan followed a swap, two directories had one path. A synced file matched the other's exclusion, and seemed deleted.

**Fix.** An entry that the server has is matched only by its own path.

**Test.** The seed is among `regressionSeeds`.

**Cost.** None known.
