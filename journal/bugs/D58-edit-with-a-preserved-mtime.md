# D58: a replacement destroyed an edit that kept size and mtime

**Found by.** An independent test of data loss on the devices.

**Symptom.** A tag edit during the assembly of a package, or one that lost a conflict just before a crash, existed nowhere afterwards.

**Cause.** Both checks compared only size and mtime, because a rename changes the ctime.

**Fix.** The ctime is compared before the exchange, and for members of a package also after it. If a loser has the size and mtime of its winner, recovery keeps whichever it finds.

**Test.** `TestMemberEditThatKeepsSizeAndMtimeSurvivesAnInstallation`, `TestLoserWithTheSizeAndMtimeOfTheWinnerSurvivesACrash`.

**Cost.** Such a crash can leave a needless recovered copy.

## The client's own renames and links

**Symptom.** Such an edit was still destroyed between the last check and the exchange or removal of a single file, and in a member with other hard links.
Just after an exchange, or in an unchanged member during the assembly, it stayed on the disk but counted as synced.

**Cause.** The client's rename or link overwrote the ctime, which was the only trace. Every file with a second link was exempt from the comparison, not only those that the client had linked.

**Fix.** Only the files that the client links are exempt, and a removal compares the ctime too. In Linux, inotify watches on the inodes span each replacement and removal.
A displaced file that had a writer is kept. An installed one gets no fingerprint, so it is hashed again.

**Test.** `TestEditThatKeepsSizeAndMtimeIsNeitherDestroyedNorHidden`, whose 11 interleavings all failed before.

**Rejected or failed.** A lease across the exchange makes an application's `open` with `O_NONBLOCK` fail. Reading the displaced bytes doubles the reads of every update, and misses linked members.

**Cost.** One more inotify instance for each process, up to 2,048 watches during an installation, and one more listing of a package.

## Closed by retention

The evidence of the watches was in memory, so a crash after the exchange lost it (variant `instant-crash`), and there was none outside Linux or for a mapping.
Every displaced file is now hashed before it is unlinked; see [retention](../displaced-file-retention.md). The watches remain only for installed files, where they keep such an edit from counting as synced.
Without them it stays on the disk, and becomes a conflict copy at the next replacement.

**Test.** `TestDisplacedFileSurvivesACrashAtEveryOperation`, and all five variants of the script.
