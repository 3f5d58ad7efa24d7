# J49: sync tests were skipped silently

**Found by.** A review of the tests' history.

**Symptom.** Without a program, root or the mount privilege, a run passed without those tests.

**Fix.** With `TESSERA_REQUIRE_PREREQUISITES` set, such a test fails.

**Cost.** None.
