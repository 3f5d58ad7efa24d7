# K44: undeleting a checkpointed log reverted its database

- **Found by:** An independent test of the fixes to undeletion.
- **Symptom:** An undeletion reported that log as left out. Once the user had undeleted it too, a table had 10 of 500 rows.
- **Cause:** The shard checked a database that arrives beside a log, but not a log that returns beside a database.
- **Fix:** That undeletion conflicts unless the database has the content that it had with the log.
- **Test:** `TestLogIsUndeletedOnlyBesideItsOwnDatabase`.
- **Cost:** An apply rule of version 3.
