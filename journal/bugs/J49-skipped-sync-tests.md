# J49: sync tests were skipped silently

**Found by.** A review of the tests' history.

**Symptom.** Without a program, root or the mount privilege, a run passed without those tests.

**Fix.** With `TESSERA_REQUIRE_PREREQUISITES` set, such a test fails, and `.ci/run` sets it. That also covers the tests of storage and of the proxy, which an independent check found still skipping.

**Staged pages.** The format test missed a changed key prefix of staged pages. It now requires that none of a fixture's keys remain after a collection, and fails for all three fixtures with another prefix.

**Cost.** None.
