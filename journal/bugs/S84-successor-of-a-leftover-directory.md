# S84: an AppleDouble file kept the successor of its directory away

**Found by.** An independent test of the fixes.

**Symptom.** A file or moved directory never arrived at the name of a deleted directory.

**Cause.** Any ignored file had that effect, and the fix of S72 made it common.

**Fix.** Such a directory is renamed to `NAME (recovered 1)`, where its files stay ignored. An AppleDouble file without resources is removed with its directory again.

**Test.** `TestSuccessorOfADirectoryWithIgnoredFilesArrives`, `TestOnlyAnAppleDoubleFileWithResourcesKeepsItsDirectory`.

**Cost.** None known.
