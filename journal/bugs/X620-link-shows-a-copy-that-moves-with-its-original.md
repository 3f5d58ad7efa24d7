# X620: a link showed a conflict copy that moved with its original

**Found by** an independent test of the fix of X404, which caused it.

**Cause.** Any move of the copy counted as keeping it.

**Fix.** A move counts only if the copy is not beside its original.

**Test.** `TestLinkNeverServesAnUnresolvedConflictCopy`.
