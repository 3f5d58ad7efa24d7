# R60: a retained administrator got status 401 during a later forced recovery

**Found by** an independent test of the fix of [U20](U20-retention-applied-to-every-history.md), which caused it. The script saw 5 refusals among 16,528 requests, in five recoveries.

**Cause.** Until it has repeated its revocations in a new history, a gateway refuses every grant in its file. Since U20 that file keeps the revocation of retained access.

**Fix.** The lookup uses the retention ID in the map, as the repetition does. A second revocation carries that ID, and still counts.

**Tests.** `TestRetainedAccessCountsAsRevokedOnlyAfterASecondRevocation` and `test/repro/recovery/R60-*`. **Cost.** None known.
