# X267: WebDAV ignores `If-Unmodified-Since`

An independent test of scenarios from public bug reports found it, and a review of contracts found it again as X304. A `PUT` or `DELETE` with an outdated date removed a newer save, and a resumed download could mix two versions.

The header was not read. It now gives 412 if the mtime or the commit is later than the date, unless the date is the file's `Last-Modified`. The commit's time counts because a later save can have an earlier mtime.
`testUnmodifiedSince` in `test/webdav` shows it. Two saves with mtimes in the same second still have the same date. The fix has no cost.
