# X521: `mv`, `cp` and `get` separated a database from its log

**Found by** an independent test of the file commands.

**How it showed.** The result lacked committed transactions, or SQLite applied a local log of another version.

**Cause.** The commands handled only the named file.

**Fix.** They take the logs that `ConfirmCompanion` confirms, and `get` refuses a local log of another version. The parts of a shapefile are not taken along, because scripts copy them one by one.

**Test.** `TestCopiesAndMovesKeepWholeDocuments`.

**Cost.** Three more queries for each of these commands on a file. Not measured.
