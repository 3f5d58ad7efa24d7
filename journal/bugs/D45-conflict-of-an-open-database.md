# D45: a conflict exchanged an open database

**Found by.** An independent test of the sync client.

**Symptom.** The connection then wrote its log beside the colleague's version, and sync committed that log.

**Cause.** Without a log on disk, a database was an ordinary file, which is exchanged while it is open.

**Fix.** A file with a database's signature waits until it is unused. If a connection opens it at the instant of the exchange, no log is committed while that connection has the copy open.

**Test.** `TestConflictOfADatabaseWithoutALogWaitsUntilItIsClosed`, `TestLogOfAConnectionToTheConflictCopyIsNotCommitted`.

**Cost.** The losing version is uploaded only after its application has closed it.
