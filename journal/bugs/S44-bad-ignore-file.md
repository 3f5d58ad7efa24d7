# S44: one revision of the ignore file stopped every device

**Found by.** An independent test of failures that users of similar systems report.

**Symptom.** Rules that matched their own file, or exceeded 1 MiB, kept their correction from arriving.

**Cause.** The file could ignore itself, and an oversized one paused the engine.

**Fix.** No pattern matches it. An oversized one is blocked, and holds back only new entries.

**Test.** `TestRulesThatMatchTheirOwnFileStillSync`, `TestIgnoredFilesAreNotUploadedWhileTheRulesAreUnknown`.

**Cost.** None known.
