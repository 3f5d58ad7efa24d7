# X270: `rclone move` between namespaces deletes a colleague's files

An independent test of scenarios from public bug reports found it, and a review of contracts found it again as X302, also with a lock. rclone deletes the destination before its `MOVE`, which then got 502, so the deleted file never returned.

The deletion of an unseen file is now refused ([the decision](../webdav-deletions.md)). `testRcloneKeepsFilesThatItCannotReplace` in `test/webdav` shows it.
The cost is that `rclone move` onto a colleague's file within a namespace fails too, where it made a conflict copy. The script accepts status 403 as the reason for rclone's failure.
