# X544: `backup extract` dates a file without an mtime to the extraction

An independent test of the released programs found it. A file that curl or a WebDAV client had saved without an mtime got the current time, while `tessera get` gives it the time of its commit.

The exported entry had the zero time, which `Chtimes` ignores. It now uses the rule of downloads. `TestExtractedFileWithoutAnMtimeHasTheTimeOfItsCommit` shows it. The fix has no cost.
