# J8: some saves of a package were not atomic

**Found by.** A review of the manual's limits.

**Symptom.** A package of 4,500 files took two commits. A move across its boundary synced entry by entry.

**Cause.** A commit has at most 4,096 operations, and the planner gave up on packages with such moves.

**Fix.** A larger save is built on the server in an ignored directory, from uploads and copies, and one commit puts that in the place of the package. Moves across the boundary, and the edit of a moved member, are part of the one commit. A receiver turns such a move into a copy and a deletion, and exchanges the package as usual.

**Test.** `TestPackageSaveIsAtomic`, `TestPackageBeyondTheCommitLimitAppearsWhole`, and two seeded simulations that stage most saves. Those found six faults in the first version of the fix. The script now counts the commits that change the package path, for a creation and a rewrite.

**Rejected or failed.** A marker file around several commits leaves a mixture on the server if the device never returns. A higher operation limit only moves the threshold.

**Cost.** After a staged save the package and its members have new file IDs. Their earlier history, locks and share links stay with the deleted version. A moved entry is copied once on each receiver.

**Without hard links** a receiver now stages the unchanged files from their local blocks, and exchanges the package. See `TestPackageIsReplacedWholeWithoutHardLinks` and `TestCrashWhileAPackageIsCopiedCommitsNothing`.
Each save repeats that copy. With 1,000 files on exFAT through FUSE, on a loaded machine, a save arrived after 10 s.
The copy was first limited to 256 files and 256 MiB on a local disk in Linux, because an unchanged file may be open undetected. [Retention](../displaced-file-retention.md) keeps such writes, so the limits are gone.
A package that does not fit a second time is blocked with that reason.

Copying small ignored files too (b836eaf) was reverted, because it caused [S221](S221-ignored-file-made-a-package-copy.md). They are now left out of the comparison, and renamed into the new package after the exchange.
The manifest of the displaced package lists them, so recovery finishes that. So are ignored symlinks and sockets on any volume.
See `TestPackageWithIgnoredFilesIsReplacedWholeWithoutHardLinks` and `TestCarriedEntriesReachTheSuccessorAtEveryCrashPoint`.

**Not built.** Renaming the package away, moving its unchanged files into the assembly, and renaming that back needs no copy. The package would be absent for one rename per file, and an application could create it again meanwhile.

**Open.** A receiver still renames the files one by one, once all are downloaded and none is open, if the package holds a mount point, if an entry that moves across its boundary has ignored files or a concurrent edit,
or if a directory with ignored files was renamed or replaced. One that was only deleted is assembled too, and removed afterwards like any other. Nothing is lost, but an application that opens the package during those renames sees a mixture. The variant `renamed` of the script shows it.
That variant needs ignored entries that are carried to another relative path, which the displaced package's manifest and its recovery would have to record. No exchange can carry a mount point.
