# S113: a package save committed another file's content

**Found by.** A sweep of the seeded sync simulation (seed 300926), after the fix of J8.

**Symptom.** A file that had moved out of a package got the content of the file whose name it took, on the server and then on disk.

**Cause.** The commit of a package is planned before its upload. Planning a move across the boundary could give a node another local file, while its job still read the first.

**Fix.** An operation takes the result of the job only if the job reads its content. Otherwise it follows in the next commit.

**Test.** That seed is in `regressionSeeds`. Two scenarios that were written for it passed without the fix, and were dropped.

**Cost.** Such a swap takes more than one commit.
