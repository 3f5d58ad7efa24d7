# X532: transactions of an open WAL database waited for 10 minutes

**Found by** an independent test of the clients.

**How it showed.** The server lacked a committed row while SQLite kept the database open.

**Cause.** Only a file with a revision counted as an open document, and each session creates a new log.

**Fix.** A database with a log, and that log, count too if they are open for reading and writing.

**Test.** `TestNewLogOfAnOpenDatabaseIsUploadedLikeADocument`.

**Cost.** An open database gets a revision after each pause of 5 s.
