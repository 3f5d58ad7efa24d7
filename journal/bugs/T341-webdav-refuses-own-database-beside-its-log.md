# T341: rclone deletes a database whose new version WebDAV refuses

A `PUT` of a database conflicted while a log was beside it, also if the same device wrote both. rclone deletes the target after a failed upload, so the database was gone.

The requests do not tell whether that log belongs to the old version or arrived ahead of the new one.

| Option, by reasoning | Verdict |
|---|---|
| Keep the log | It corrupts a new version that has none, because `rclone copy` deletes nothing |
| Delete the log | It silently drops the new version's transactions if its log arrived first |
| Refuse the `PUT` and the `DELETE` that follows | A new log that arrived first stays beside the old database, and corrupts it |
| Compare the mtimes | Many clients send none, and an older database that is copied over the file defeats it |
| Store the database, and make the old one with the log a conflict copy, in one commit | Chosen. The current database never keeps a log that may be foreign, and the conflict shows that the copy may be incomplete |

`testOwnDatabaseWithLog` in `test/webdav` shows it. The cost is a conflict for each copy of an open database. If the log arrived first, the current version lacks its transactions until the next copy, and the conflict copy has a log that does not fit it.

rclone also deleted a device's own earlier version after any other failed upload, such as one beyond the quota. From cluster version 5 the shard records the failure, and the deletion is refused for a minute (`testFailedUploadOfOwnFile`).
A failure that the gateway cannot record, because it has stopped or has not admitted the request, still lets rclone delete that version.
