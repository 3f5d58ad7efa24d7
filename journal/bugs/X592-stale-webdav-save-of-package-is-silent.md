# X592: a stale save of a package by rename lists no conflict

An independent test of the WebDAV fixes found it. After the fix of X220 and X228, only a file got a mark when it took the name of a renamed, unseen entry. A colleague's package stayed under the backup name, and nobody was told.

A `MOVE` of the device's own directory to the vacated name of a package now makes the renamed package its conflict copy, in the same commit and without changing its path. `testPackageSaveAfterRename` in `test/webdav` covers it.
Such a move examines the files of both packages. X615 covers `MKCOL` and `COPY`.
