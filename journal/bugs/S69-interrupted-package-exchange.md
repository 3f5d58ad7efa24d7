# S69: an interrupted exchange destroyed the ignored files of a package

**Found by.** An independent test of durability on the devices.

**Symptom.** Without `RENAME_EXCHANGE`, a crash or a save between the renames left the old package in staging, and the next start removed it.

**Cause.** Recovery discarded whatever matched a checksum, although no successor held the ignored files.

**Fix.** A package that is in the middle of an exchange is never discarded. It returns to its path if that is vacant, and is otherwise kept as `NAME (recovered 1)`, at once if the client still runs. Patterns also apply to it under its former name.

**Test.** `TestInterruptedExchangeKeepsTheIgnoredFilesOfAPackage`.

**Cost.** A crash just before the last rename leaves a needless recovered package.
