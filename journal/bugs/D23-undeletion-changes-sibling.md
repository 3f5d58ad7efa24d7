# D23: undeleting a file reverted or deleted a colleague's sibling

**Found by.** An independent test of data loss through the clients.

**Symptom.** `restore parcels.shp` reverted a later edit of `parcels.dbf`, and `restore travel` deleted a new `travel-journal`.

**Cause.** The undeletion of a file was a restore of the file and its companions to an earlier seq.

**Fix.** It uses the [server's plan](K24-deletion-in-several-commits.md), which only adds the companions whose names are free. The browser, which returned a database without
its log, gets them too. The shard refuses to undelete a database beside a log that it did not have.

**Tests.** `TestUndeletionOfAFileChangesNoExistingSibling`, `TestUndeletedDatabaseHasItsLog`.

**Second fix.** `--revision`, `--time`, `resolve --keep copy` and the browser still reverted or deleted `travel-journal` by its name. They now read 16 bytes of each version.
A sibling is a log if it has the magic number of one, or the file has the signature of a database. Other engines use `.wal` too, so beside a binary file that name suffices.
The tests are `TestReplacementOfATextLeavesSiblingsWithTheNamesOfLogs`, `TestRestoreOfATextLeavesASiblingWithTheNameOfALog` and `TestALogIsConfirmedByEitherHeader`.

**Cost.** Up to four small reads for each such sibling.

**Not changed.** A sibling that has the conflict copy's own name, plus a log's suffix, follows that copy.
