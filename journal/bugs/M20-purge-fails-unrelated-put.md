# M20: a purge failed the streamed PUT of another file

**Found by.** An independent test of the fixes.

**Symptom.** A PUT of more than one page that shared a block of zeros with the purged file got 503 at its end.

**Cause.** The fix of A13 removed its staged page, and the gateway had kept only the page's hash.

**Fix.** The gateway keeps the block list, and stages a missing page again.

**Tests.** `TestUploadSurvivesThePurgeOfAFileThatSharesABlock`.

**Cost.** 36 bytes of memory for each block of a PUT in progress.
