# X596, X605: rclone deleted the earlier version after an interrupted upload

**Found by** an independent test of the WebDAV fixes (X596), and a developer who read them (X605).

**How it showed.** After a dropped connection or a stopped gateway, rclone's cleanup deleted the version that the same token had written.

**Cause.** The fix of X106 refuses every command of a client that has disconnected, including the record of its failed upload. A gateway that stops records nothing.

**Fix.** That record skips the check. An upload that lasts 100 ms is also recorded in advance, and again every 10 s. The record names the revision, so a commit makes it obsolete.

**Open (X605).** Before a move, and after an upload that reached no gateway, rclone's `DELETE` is the first request that the cluster sees, and equals that of `rclone deletefile`. No gateway can refuse one and accept the other. The version stays in the history.

**Test.** `testDisconnectedUploadOfOwnFile` and `testUnfinishedUploadOfOwnFile` in `test/webdav`.

**Cost.** One command every 10 s of an upload that replaces the device's own file. The file cannot be deleted without its tag during that upload.
