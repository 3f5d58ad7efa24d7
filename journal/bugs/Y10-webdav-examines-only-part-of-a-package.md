# Y10: WebDAV examines only 256 entries of a package

A review of the journal found it by reading. A larger package counted as seen if its first 256 entries were, so a write could mix two devices' versions without a conflict.

The limit kept the upload of a large package from being quadratic. The gateway now lists the whole package once, caches the result with its seq, and carries it forward through the following journal entries.
It lists again after a change by another device, a move into the package, or a change of its path. `testLargePackages` in `test/webdav` shows it.

The cost is one listing for each gateway, and a read of the journal for each write beneath a package of more than 256 entries. It was not measured. The same listing replaced the limit of 4,096 entries for the replacement of a directory.
