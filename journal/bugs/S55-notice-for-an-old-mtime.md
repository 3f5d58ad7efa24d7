# S55: a superseded save with an old mtime had no notice

**Found by.** An independent test of the sync client.

**Symptom.** Its author was not told. The reproduction passed on the unreleased code only because its stale save had become a conflict.

**Cause.** The 24 hours were measured from the mtime.

**Fix.** They are measured from the commit, whose time is stored as a hint.

**Test.** `TestSupersededSaveWithAnOldModifiedTimeHasANotice`.

**Cost.** One key per file that this device has committed.
