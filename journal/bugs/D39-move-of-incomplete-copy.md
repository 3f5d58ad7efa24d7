# D39: a move deleted its source although the copy had lost files

**Found by.** An independent test of data loss in the clients.

**Symptom.** A colleague deleted part of the staging directory, and those files were in neither namespace.

**Cause.** The final rename ignored changes beneath the directory.

**Fix.** The trees are compared again, and the rename checks that nothing has changed since. Otherwise the command fails, and repeating it resumes.

**Test.** `TestMoveKeepsItsSourceIfTheCopyLosesAFile`.

**Cost.** One more listing of each tree.
