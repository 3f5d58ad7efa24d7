# V1: without read events, every stale save was silent

**Symptom.** With `--poll`, and so in macOS and Windows, a stale save replaced a colleague's revision with no conflict. In Linux, one read by an indexer had the same effect.

**Cause.** Only inotify events and atimes could show that a save was stale. Without them, the save counted as based on the revision on disk.

**Fix.** [Supersession marks](../supersession-marks.md).

**Test.** `test/syncsim/marks_test.go`, and "stale save with polling" in `TestSyncProcess`.
