# S48: an unwritable state ended the client

**Found by.** An independent test of the sync client.

**Symptom.** A missing permission caused a panic or a fatal error.

**Cause.** Only a full or absent volume was retried.

**Fix.** EACCES, EPERM and EROFS pause sync too, also when a log is reused.

**Test.** `TestWritesStallWhileTheDirectoryIsUnwritable`.

**Cost.** EIO and a failed fsync still end the process, because a retry could report success for lost data.
