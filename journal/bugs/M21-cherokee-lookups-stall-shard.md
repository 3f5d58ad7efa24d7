# M21: lookups of Cherokee names stalled a shard

**Found by.** An independent test of the fixes.

**Symptom.** After 8,000 deletions, a commit of 250 files stopped its shard for over 60 s.

**Cause.** The attempted fix of M17 scanned for each letter, over tombstones that no limit counted.

**Fix.** [That change was undone](M17-cherokee-names.md).

**Tests.** `TestCreationOfACherokeeNameScansNothing`.
