# S46: damaged state was not rebuilt

**Found by.** An independent test of the sync client.

**Symptom.** A damaged table hung every start, a missing marker gave a partial tree, and an empty binding was fatal.

**Cause.** Only the node records were read, and Pebble replays a log into an empty database.

**Fix.** Opening verifies every table and the marker. A binding that is not JSON counts as lost.

**Test.** `TestDamagedBlockIndexIsCorrupt`, `TestStateWithoutItsManifestMarkerIsCorrupt`, `TestStateIsDiscardedOnlyWithoutItsBinding`.

**Cost.** Each start reads the whole state. Exclusions are lost with the binding.
