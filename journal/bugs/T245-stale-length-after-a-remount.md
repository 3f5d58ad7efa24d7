# T245: a new mount shows an earlier length of a file that the old mount still writes

**Found by** an independent test of streaming and the background service.

**Symptom.** A drive of root was mounted again while a new file was open. Later writes succeeded and reached the server, but the new mount returned the earlier length, also once it was `synced`.

**Cause.** With passthrough, which needs root, the old descriptor writes to the backing file without a request. Nothing invalidates the attributes of the new mount, which the kernel keeps for a minute.

**Fix.** That of [T260](T260-writer-of-an-earlier-mount.md). An invalidation when the engine opens the file was tried first, and came too late.

**Test.** `TestDriveOfTheService` in `test/drive`, as root.
