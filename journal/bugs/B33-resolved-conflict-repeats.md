# B33: after Keep copy, each later upload became a conflict copy

**Found by.** An independent test of the fixes.

**Symptom.** Only a new download ended it.

**Cause.** Since D33 every edit after the base counts, and the base stayed at the download.

**Fix.** The browser records the conflict copy that it uploads. A later revision of the original with that content is the base, wherever the conflict was resolved.

**Test.** `TestUploadsAfterADownload`.

**Cost.** One more request for an upload that follows a conflict.
