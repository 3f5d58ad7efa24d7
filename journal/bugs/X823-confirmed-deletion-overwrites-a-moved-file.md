# X823: a confirmed deletion overwrote a moved file after a restore

The overwrite is fixed, and a needless conflict copy remains open. An independent test of the partial fix of [T302](T302-restore-in-a-directory-listed-later.md) found it, so the overwrite is in no release.

**How it showed.** After a backup, Ana moved a file and created another with its name. Ben then started to sync with `--only`, and returned first after the restore. He stayed blocked after Ana had resubmitted the move, and his confirmation wrote the new file's bytes over the moved one.

**Cause.** The rewind gave the displaced file a base at its former path. The planner took Ben's file there for a save by rename, and rebound it to the displaced file's ID. The resubmitted move did not release that save.

**Fix.** A file counts as displaced only if its successor is a directory, which is never rebound to a file. For a successor that is a file, this undoes the fix of T302.

**Test.** `TestRestoreOverwritesNoMovedFileWithItsSuccessorOnAPartialDevice` failed before. It commits the move and the successor separately, because the fault did not show with one commit.

**What remains.** Ben makes a conflict copy of the new file, as he did before that fix. The script X823 passes its checks of the moved file, and fails its last comparison on that copy.
