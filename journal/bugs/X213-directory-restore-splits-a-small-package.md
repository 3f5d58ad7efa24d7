# X213: A large restore committed a mixture of two versions of a package

**Found by** an independent test of the file commands.

**How it showed.** With over 1,024 changes, the deletions of a package were in another commit than its other changes.

**Cause.** Deletions came first, and batches ignored documents.

**Fix.** Changes are grouped by document while they are listed. A batch, a split and a skip take whole documents. A package with more changes than one commit holds still takes several.

**Test.** `TestFileCommandsKeepOneState`.

**Cost.** A file that was moved into a package that has other changes may return to its old path as a copy, with a new file ID.
