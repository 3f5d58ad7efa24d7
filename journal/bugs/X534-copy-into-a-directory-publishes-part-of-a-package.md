# X534: A copy into an existing directory published a package in parts

**Found by** an independent test of the file commands.

**How it showed.** A library had 0, 1, 2 and 3 of its 3 files at successive seqs.

**Cause.** Only a new root had a staging directory, and batches ignored documents.

**Fix.** Each new package gets its own staging directory, and a batch does not end between a database and its log.

**Test.** `TestCopiesAndMovesKeepWholeDocuments`.

**Cost.** At least three commits for each such package between namespaces.
