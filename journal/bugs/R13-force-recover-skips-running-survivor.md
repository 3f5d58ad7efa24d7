# R13: force-recover skips a survivor that has a full disk or is slow

Found by an independent test of server losses. The only current replica had a full disk, or was paused for 3 s. The command used a stale one, and 50 of 50 files were lost.

**Cause.** A node with closed storage listed no replicas, and only the last survey counted.

**Fix.** A node reports that its storage is closed, which status shows, and the command then refuses. So it does for a node that [answered earlier](R12-force-recover-overrides-majority.md).
A process that is paused throughout is found by a TCP connection: its kernel accepts it, and nothing closes it after the end of the stream. A proxy without a backend does close it.

**Test.** `TestForceRecoverRefusesWhileASurvivorCannotShowItsReplicas`. **Cost.** The operator must repair or stop such a node first.
