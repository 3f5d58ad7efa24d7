# X264: rclone deletes a file whose name changes only in case

An independent test of scenarios from public bug reports found it. After a local rename from `cut.MOV` to `cut.mov`, `rclone sync` wrote the "new" file, deleted the "old" one and exited with 0.

The gateway resolved every spelling to the one entry, while rclone takes WebDAV for case-sensitive. A path now selects an entry only in its stored spelling, Unicode normalization and parents included.
Another spelling gets 404 for reads and deletions, and 409 for writes; `MOVE` can change it. `testSpellings` and `testRcloneRenamesByCase` in `test/webdav` show it.

The cost is that a URL in another case no longer works, and that such a sync fails until the file is renamed on the server. Finder and Explorer were not run.
