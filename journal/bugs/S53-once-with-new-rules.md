# S53: `--once` exited before it applied new rules

**Found by.** An independent test of the sync client.

**Symptom.** It said `synced` without the files that the rules no longer ignored.

**Cause.** The engine was settled in the step that installed the file.

**Fix.** It is not settled while the file differs from the loaded one.

**Test.** `TestEngineIsNotSettledUntilDownloadedRulesApply`.

**Cost.** None known.
