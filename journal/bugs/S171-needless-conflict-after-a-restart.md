# S171: an edit after SIGHUP, or after a read and a crash, was a conflict

- **Found by:** An independent test of the fix for [S114](S114-unrecorded-stale-save.md).
- **Symptom:** A save by rename of a revision that had been read became a conflict copy.
- **Cause:** SIGHUP ended sync like a crash. An idle device never flushed the base that a read had advanced.
- **Fix:** SIGHUP stops sync cleanly, unless it is ignored, as under `nohup`. A step in which a revision is first read saves the state durably.
- **Test:** `TestObservedReadSurvivesACrash`. Only `test/repro/sync/S171-*` covers the signal.
- **Cost:** One fsync in such a step.
