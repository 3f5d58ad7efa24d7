# C7: a purge of a reused path erased the newer file

**Found by.** A review of release 596f63c.

**Symptom.** After a put, a delete and a second put of one path, a purge erased the new file, and the old one could not be named.

**Cause.** A purge took only a path, and chose its last occupant.

**Fix.** Made earlier: such a purge is refused with the file IDs, and a purge takes a file ID. The original reproduction passes.

**Tests.** `TestPurgeOfAReusedPathNeedsAFileID`.
