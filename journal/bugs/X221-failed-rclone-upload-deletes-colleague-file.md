# X221: a refused rclone upload deletes a colleague's file

An independent test of the connectors found it. With a full quota or unavailable storage, `rclone copy` deleted all three files of the same names, with no conflict.

rclone deletes the destination after a failed `PUT`, and the gateway refused that only if a conflict copy was stored. It now refuses every deletion of an unseen file, unless the device has moved the file to `Trash` ([the decision](../webdav-deletions.md)).
`testRcloneKeepsFilesThatItCannotReplace` and `testTrash` in `test/webdav` show it. The cost is a second step to delete a colleague's file.
