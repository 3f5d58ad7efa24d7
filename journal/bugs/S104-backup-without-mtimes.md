# S104: a backup without mtimes superseded a colleague's revision

**Found by.** A lead of an independent test.

**Symptom.** After `cp -r BACKUP/. DIRECTORY` while sync was stopped, the old versions were committed.

**Cause.** Neither sign of a backup applied: the files kept their inodes and got new mtimes.

**Fix.** Such a copy also rewrites files with the same bytes. A past revision comes from a backup if the nearest directory with such a file has no untouched file that existed at that revision.
The rule applies only if another device's revision is at stake, and not if git has written a new index. Such files are held; see S133.

**Test.** `TestBackupWithoutTimestampsRevertsNoColleague`.

**Rejected or failed.** Doubting every past revision would undo each `git checkout` between two runs of `--once`.

**Cost.** One history request for each file that was saved while sync was stopped, if another was rewritten unchanged. A copy in which every file differs still counts as deliberate.
