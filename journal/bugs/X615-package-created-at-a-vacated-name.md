# X615: a package that was created at a vacated name listed no conflict

**Found by** a developer who read the code of an earlier fix.

**How it showed.** A program renamed a colleague's package and created its own with `MKCOL` or `COPY`. Nobody was told.

**Cause.** The fix of X592 needs the ID of the successor in the commit that gives it the name.

**Fix.** The successor is created under a temporary name. A second commit moves it to the name and links the renamed package. A `MOVE` or `COPY` of any directory with entries now lists the conflict too, as in 7b4767fc. An empty one does not, because file managers create and then name a directory (X228).

**Test.** `testPackageCreatedAtVacatedName` and the case `move` of `testUnseenDirectories` in `test/webdav`.

**Cost.** A gateway that stops between the two commits leaves an empty directory.
