# J36: the client's directories were created without an fsync

**Found by.** A review of the code.

**Symptom.** Not reproduced. A power loss could remove the state or the profile.

**Cause.** `os.MkdirAll`.

**Fix.** They use `atomicfile.CreateDirectory`.

**Test.** `TestStateAndRootFailures` traces the fsyncs of `sync` and `login`. It fails with `os.MkdirAll` in the supervisor.

**Cost.** None known.
