# S110: ordinary changes were taken for a restored backup

**Found by.** A sweep of the seeded sync simulation (five of its runs on seeds 300000 to 303000).

**Symptom.** A deletion just before a crash was undone, with a needless conflict. Entries that a withdrawn exclusion revealed were blocked.

**Cause.** A rename or `chmod` also leaves a directory's mtime before its ctime. The entry's commit could be later than its deletion, and the revealed entries were older than the last run.

**Fix.** A directory counts as restored only if its mtime precedes the end of the last run, and an entry only if its ctime follows that.

**Test.** `TestDeletionBeforeItsCommitIsNoRestore`.

**Cost.** After a crash, a backup from the last five minutes before it can go undetected.
