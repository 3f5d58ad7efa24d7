# X563: A repeated `get -r` failed beside an empty log

**Found by** an independent test of the fixes in the file commands.

**How it showed.** Reading a downloaded database left an empty log, and the repetition exited with 1.

**Cause.** The fix of X216 refused any sibling with a companion's name.

**Fix.** For a file that is on disk already, only a log that has bytes and that a header confirms counts.

**Test.** `TestFileCommandsKeepOneState`.

**Cost.** Not measured.
