# T140: `get -r` mixed a database with the log of another version

**Cause.** It decided on each file alone. It kept a different local database, but added the server's `-wal` beside it, and SQLite then overwrote the database with that log's pages. With only a local log, it added the server's database and exited with 0.

**Fix.** Before a file is downloaded, each local file of its group (`companions`) must equal the snapshot's. Otherwise the file fails. This costs three `lstat` calls for each new file.

**Rejected.** Reading headers to confirm that a name is a log. A needless refusal loses nothing, and arises only where the destination already has a different file.

**Test.** `TestRecursiveGetDoesNotMixVersionsOfADatabaseAndItsLog`.
