# D27: matching a file again made its unread revision the base

**Found by.** An independent test of the sync client.

**Symptom.** After an exclusion and inclusion, or a change of history, a stale save replaced a colleague's revision.

**Cause.** A file that equals the server's and has no synced entry passed for a local write of those bytes. The base also stayed behind on the former node.

**Fix.** The base follows the file, and ends only if the atime shows a read.

**Test.** `TestRevisionStaysUnreadUntilItIsRead`.

**Cost.** With `noatime`, a read while the file was excluded does not count.
