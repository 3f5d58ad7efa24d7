# J45: the journal's model test was shortened

**Found by** a review of the tests' history. 1282325 cut `TestRandomCommitsMatchModel` from 40 seeds of 300 steps to 20 of 150, and gave no reason.

**Fix.** The test runs 40 seeds of 300 steps again. It passed at once, so the cut hid no failure.

**Cost.** The package takes 52 s with the race detector on a loaded machine (one run).
