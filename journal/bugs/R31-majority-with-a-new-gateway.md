# R31: force-recover replaced a majority whose gateway had joined during the partition

Found by an independent test of the fix of [J4](J4-force-recover-beside-partitioned-majority.md). All ten saves that the new gateway had acknowledged were lost, without `--assume-stopped`.

**Cause.** The check passed if every gateway in the survivor's map answered, and that map was stale.

**Fix.** A save also needs storage nodes in three domains. The command refuses if that many domains have an absent one. A storage node that answers reports the metadata nodes that it reaches.

This does not cover a new gateway's commits without content, such as moves, or saves to storage nodes that also joined behind the partition. From cluster version 4 such a gateway does not serve before a recovery would learn of it; see J4.

**Test.** `TestForceRecoverRefusesWhileAbsentNodesCouldAcknowledgeSaves`. **Cost.** The command needs the flag whenever storage nodes in three domains are down.
