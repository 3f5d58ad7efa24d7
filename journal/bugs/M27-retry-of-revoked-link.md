# M27: the retry of a revoked link's creation returned other fields

**Found by.** An independent test of recorded client histories.

**Symptom.** The reply had another `file_id` and `expires_at` than the original.

**Cause.** A retry took them from the stored link, which the revocation had deleted.

**Fix.** The receipt holds the file ID, path and lifetime (`Receipt.share_link`, version 3).

**Test.** `TestShareLinkAfterChanges`.

**Cost.** One path in each such receipt. A receipt of an earlier version lacks the fields until it expires.
