# D25: a new or appended file made an unread revision the base

**Found by.** An independent test of the sync client.

**Symptom.** After an autosave or a log record in a package, a stale save replaced a colleague's revision without a conflict. An append to a single file had the same effect.

**Cause.** Any accepted write advanced the base.

**Fix.** Only a read advances a base that is stale.

**Test.** `TestOnlyAnEarlierReadAdvancesTheBaseOfAPackage`.

**Cost.** Truncating a log that a colleague has appended to, and that nothing here has read since, is a conflict.
