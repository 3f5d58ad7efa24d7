# J29: macOS and Windows replaced an entry with two renames

**Found by.** A review of the manual's limits.

**Symptom.** Not reproduced, because no such machine is available. The path is briefly absent.

**Cause.** Only Linux had an atomic exchange.

**Fix.** On APFS, macOS uses `renameatx_np` with `RENAME_SWAP` and `RENAME_EXCL`. This is cross-compiled and has never run.

**Test.** `TestRenameInParentsExchangesAndStaysInTheRoot` runs the shared part with the flags of Linux.

**Rejected or failed.** Windows has no exchange. A hard link to the old file followed by a replacing rename keeps the path present, but destroys a save that is renamed there between the two calls. Other macOS volumes keep two renames, because a driver that ignored the flag would overwrite the target.

**Cost.** None known. It stays open for Windows and those volumes.
