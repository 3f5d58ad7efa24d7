# D31: the browser saved a losing database's log beside the winner

**Found by.** An independent test of data loss in the clients.

**Symptom.** SQLite applied the log to the colleague's version, whose rows disappeared.

**Cause.** Each file of an upload had its own decision and commit.

**Fix.** A file and its companions have one outcome and one commit, and matching conflict names. A log that is uploaded alone fails if another user has edited its database since the download.

**Test.** `TestUploadsAfterADownload`.

**Cost.** They share one row, and count as one upload. A dropped package is still saved file by file.
