# T340, T342: WebDAV mixes two versions of a database or package

`rclone copy` of a database with its log onto a colleague's database made a conflict copy of the database, but stored the log beside the colleague's, which SQLite then reported as malformed (T340).
`rclone sync` of a package deleted the colleague's files in it and added its own, and exited with 0. A deleted package or database returned only in the files that were created again (T342).

A change to a part of an unseen document is now refused, and a displaced document returns whole (`internal/gateway/webdav/documents.go`). `test/webdav/documents_test.go` has the cases.
