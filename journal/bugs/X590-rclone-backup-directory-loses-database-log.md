# X590: `rclone sync --backup-dir` deletes a database's log

An independent test of the WebDAV fixes found it. The fix of X229 moves a log with its database. rclone then found the log's destination in `Trash` occupied, deleted it, and exited with 0.

The log of an unseen database can now be deleted in `Trash` only after the database. `testDatabaseInTrash` in `test/webdav` covers it. That rclone pass reports status 403.
