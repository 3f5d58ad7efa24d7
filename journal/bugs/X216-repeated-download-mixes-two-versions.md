# X216: A repeated `get -r` mixed two versions

**Found by** an independent test of the file commands.

**How it showed.** A package in a directory without its extension, or an equal database beside a later log, gave exit status 0.

**Cause.** Only the local name made the root a package, and companions were checked only for absent files.

**Fix.** The remote name counts too, and existing files are checked.

**Test.** `TestFileCommandsKeepOneState`.

**Cost.** A database is read once more for each log beside it.
