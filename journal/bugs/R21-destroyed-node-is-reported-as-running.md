# R21: `node remove --destroyed` claimed that a dead node sends heartbeats

Found by an existing fault test on an overloaded machine. The command failed, and lost no data.

**Cause.** It inferred heartbeats if the map still had the node up after a fixed time. Each new control leader restarts that node's timeout, and a starved one counts it slowly.

**Fix.** It refuses only if the leader also has a heartbeat of that node. Otherwise it waits, for up to two minutes.
The test then failed once in 20 runs, because one leaderless moment after that time counted as a stalled recovery. That timeout now covers only an uninterrupted wait.

**Test.** `TestDestroyedNodeIsRemovedAfterRepeatedElections`. **Cost.** None.
