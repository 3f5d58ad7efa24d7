# D21: a colleague's resolution made an unread revision the base

**Found by.** An independent test of the sync client.

**Symptom.** After a colleague resolved or deleted a conflict copy, its author's next stale save replaced the kept revision without a conflict.

**Cause.** The end of the conflict link advanced the base, whoever had committed it. A change of history did too.

**Fix.** It does so only in a journal entry of the same user, or if the kept content is what this device saved.

**Test.** `TestResolutionByAColleagueLeavesASaveStale`.

**Cost.** None known.
