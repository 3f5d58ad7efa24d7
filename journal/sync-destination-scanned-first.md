# Sync: a rename whose destination was scanned first

**Found by.** The reproduction of S97, which failed in 1 of 24 runs after its fix.

**Symptom.** A renamed directory was committed with its excluded files.

**Cause.** The watcher requested the two paths of a rename in map order, so a scan could see only the destination, and take it for a new directory. The simulation gives the same result with that order; the failed run left no trace, so this cause is inferred.

**Fix.** Paths are requested in the order of their events.

**Test.** `TestSourceOfARenameIsRequestedBeforeItsDestination`.

**Rejected or failed.** The scanner looked up a known identity at its former path. That panicked in seeds 355 and 318, and was dropped.

**Cost.** A scan that covers only the destination for another reason can still miss the move.
