# J29: macOS and Windows replaced an entry with two renames

**Found by.** A review of the manual's limits.

**Symptom.** Not reproduced, because no such machine is available. The path is briefly absent.

**Cause.** Only Linux had an atomic exchange.

**Fix.** On APFS, macOS uses `renameatx_np` with `RENAME_SWAP` and `RENAME_EXCL`. This is cross-compiled and has never run.

**Test.** `TestRenameInParentsExchangesAndStaysInTheRoot` runs the shared part with the flags of Linux.

**Rejected or failed.** Windows has no exchange. A hard link to the old file followed by a replacing rename keeps the path present, but destroys a save that is renamed there between the two calls. Other macOS volumes keep two renames, because a driver that ignored the flag would overwrite the target.

**Why the instant remains.** There a name can change its file in two ways. A replacing rename is atomic, but destroys whatever has the name at that moment, and no earlier check tells the synced file from a save that arrives after it.
A rename that first moves the old file away loses nothing, and leaves the name absent until the second one. The client takes the second way.

**Nothing is lost.** A save that takes the name in between makes the second rename fail, because that is exclusive ([S76](S76-rename-without-noreplace.md)), and the two versions conflict.
The old file goes to [retention](../displaced-file-retention.md), also after a crash. `TestSaveBetweenTheTwoRenamesOfAnExchangeIsKept` runs every interleaving and crash point on a simulated volume. No such machine has run it.
