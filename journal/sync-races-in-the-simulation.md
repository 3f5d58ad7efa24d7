# Sync: a panic, a missed chmod and a forgotten stale save

**Found by.** The sync simulation, on seeds beyond those of CI.

**Symptom.** Seed 842 panicked. Seed 1604 committed a chmod only after a remount. Seed 8056 replaced a save without a conflict.

**Cause.** 842: a package conflict split a subtree whose move was in the commit being assembled. 1604: a chmod during an installation went into the recorded fingerprint. 8056: the client crashed after it had scanned a stale save, with no fsync of its state.

**Fix.** The split waits for the commit. The fingerprint is recorded only with the expected executable bit. A change of a document with an unread revision is saved durably.

**Test.** The seeds are among `regressionSeeds`.

**Cost.** None known.
