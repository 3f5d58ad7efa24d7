# M19: a Cherokee name that collided by case never synced

**Found by.** An independent test of the fixes.

**Symptom.** The second name stayed `pending`.

**Cause.** The attempted fix of M17 merged the spellings on the server, but not on devices.

**Fix.** [That change was undone](M17-cherokee-names.md). The later fix changes both.

**Tests.** `TestCherokeeNamesThatDifferByCaseBothSync`.
