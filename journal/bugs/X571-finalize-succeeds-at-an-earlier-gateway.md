# X571: `cluster finalize` exited with 0 at a gateway of 7b4767fc

**Found by** an independent test of cluster version 5. The command printed "The cluster is at version 4."

**Cause.** That gateway finds its own latest version finalized, and the command compared only the current version with the target. The upgrade test had shown this, and was changed to accept it. That was the wrong conclusion.

**Fix.** The command fails unless the cluster has reached the command's own latest version. The test has its earlier assertion again.

**Test.** `TestClusterRollsForwardBackAndForwardUnderLoad`.

**Cost.** None.

**Still open.** The command fails, but its script also requires the name of the gateway, which the message lacks.
