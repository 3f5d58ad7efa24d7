# S66: replacing a package destroyed files saved through a working directory

**Found by.** An independent test of durability on the devices.

**Symptom.** A program saved into the old package while the client removed it.

**Cause.** The removal deleted whatever it listed, not what it had examined.

**Fix.** `staging/discard.go` moves each examined file to a private name, checks it there, and unlinks it. Directories go only by `rmdir`. What remains becomes `NAME (recovered 1)`. A manifest lets a restart continue.

**Test.** `TestSaveThroughAWorkingDirectorySurvivesAtEveryStepAndCrashPoint`.

**Rejected or failed.** The first version put the latest examined ctime in the directory's name instead of a manifest. Renames and links change a ctime too, and idle devices committed recovered packages in 7 of 1,200 seeds.

**Cost.** One fsync per replaced package, and a rename per file.
