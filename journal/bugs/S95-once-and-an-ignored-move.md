# S95: `--once` deleted the source of a move to an ignored path

**Found by.** An independent test of the fixes.

**Symptom.** The files were current in neither namespace.

**Cause.** The idle destination exited before it was asked (S43).

**Fix.** An engine is not settled while another may need its answer.

**Test.** `TestEngineIsNotSettledWhileASiblingMayNeedIt`.

**Cost.** None known.
