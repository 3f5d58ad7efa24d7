# X544: an extracted file without a modification time got the current one

- **Found by** an independent test of the operator's tools.
- **How it showed.** A file from a plain `PUT` was dated to its extraction.
- **Cause.** A zero time leaves the file's time unchanged.
- **Fix.** Such a file gets the time of its commit, as in `get -r`.
- **Tests.** `TestFileWithoutAModificationTimeGetsThatOfItsCommit`, and the script X544.
- **Cost.** None.
