# X571: `cluster finalize` exited with 0 at a gateway of 7b4767fc

**Found by** an independent test of cluster version 5. The command printed "The cluster is at version 4."

**Cause.** That gateway finds its own latest version finalized, and the command compared only the current version with the target. The upgrade test had shown this, and was changed to accept it. That was the wrong conclusion.

**Fix.** The command fails unless the cluster has reached the command's own latest version. The test has its earlier assertion again.

**Test.** `TestClusterRollsForwardBackAndForwardUnderLoad`.

**Cost.** None.

**The remainder.** The message did not name the gateway. It now lists the nodes for which the control leader waits, which an upgraded leader reports through any gateway. `TestGatewayAndBackupHostOfThePreviousReleaseAreNamed` shows it.
