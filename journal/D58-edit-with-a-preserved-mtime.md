# D58: a replacement destroyed an edit that kept size and mtime

**Found by.** An independent test of data loss on the devices.

**Symptom.** A tag edit during the assembly of a package, or one that lost a conflict just before a crash, existed nowhere afterwards.

**Cause.** Both checks compared only size and mtime, because a rename changes the ctime.

**Fix.** The ctime is compared before the exchange, and for members of a package also after it. If a loser has the size and mtime of its winner, recovery keeps whichever it finds.

**Test.** `TestMemberEditThatKeepsSizeAndMtimeSurvivesAnInstallation`, `TestLoserWithTheSizeAndMtimeOfTheWinnerSurvivesACrash`.

**Cost.** Such a crash can leave a needless recovered copy. An edit of a single file that opens, writes, resets the mtime and closes between the last check and the exchange is still missed, as is one of a file with other hard links during the assembly.
