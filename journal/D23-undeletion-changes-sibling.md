# D23: undeleting a file reverted or deleted a colleague's sibling

**Found by.** An independent test of data loss through the clients.

**Symptom.** `restore parcels.shp` reverted a later edit of `parcels.dbf`, and `restore travel` deleted a new `travel-journal`.

**Cause.** The undeletion of a file was a restore of the file and its companions to an earlier seq.

**Fix.** It uses the [server's plan](K24-deletion-in-several-commits.md), which only adds the companions whose names are free. The browser, which returned a database without
its log, gets them too. The shard refuses to undelete a database beside a log that it did not have.

**Tests.** `TestUndeletionOfAFileChangesNoExistingSibling`, `TestUndeletedDatabaseHasItsLog`.

**Not changed.** `--revision`, `--time` and `resolve --keep copy` replace a version on request, and still take along the siblings that have the names of its companions.
