# S111: an idle device uploaded an entry that had moved away

**Found by.** A sweep of the seeded sync simulation (seed 302961).

**Symptom.** A device with exclusions created a directory again at its old location.

**Cause.** The entry had moved into an excluded directory that took its parent's name. Its local and remote paths were equal, so it counted as excluded and kept, and later as new.

**Fix.** The locations of its ancestors are compared, not the paths.

**Test.** `TestEntryThatMovesIntoAnExcludedSuccessorOfItsParentIsRemoved`.

**Cost.** None known.
