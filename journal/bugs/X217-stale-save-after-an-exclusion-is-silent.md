# X217: A stale save after an exclusion was silent

**Found by** an independent test of sync.

**How it showed.** Exclude, delete, include, and save an old working copy: the colleague's edit was replaced with no mark.

**Cause.** The synced version left the local tree without a predecessor record.

**Fix.** `RecordOmission` records it for the file and its path.

**Test.** `TestStaleSaveAfterAnExclusionIsNotSilent`.

**Cost.** Two records for each omitted file.
