# X560: A restore skipped a directory that a file had replaced

**Found by** an independent test of the fixes in the file commands.

**How it showed.** With a changed sibling NAME-journal, the restore reported a false conflict.

**Cause.** The fix of X213 kept the file's deletion with its group, after the directory's undeletion.

**Fix.** A waiting deletion is released when a directory takes its path.

**Test.** `TestFileCommandsKeepOneState`.

**Cost.** Not measured.
