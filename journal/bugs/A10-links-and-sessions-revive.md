# A10: links and sessions worked again when access returned

**Found by.** A review of release 596f63c.

**Symptom.** Adding a member again, or enabling a user, revived them.

**Fix.** Made earlier: both end for good.

**Tests.** `TestAccounts`.
