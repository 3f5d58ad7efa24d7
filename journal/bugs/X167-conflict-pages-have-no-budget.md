# X167: conflicts with a large deletion could not be listed

**Found by** an independent test of the metadata service.

**Symptom.** With 12,288 conflicts whose originals were deleted in a large commit, `tessera conflicts` failed, and a listing of another namespace took 32 s.

**Cause.** As in [X163](X163-ending-marks-decodes-the-deletion.md), each item decoded that commit's entry. Only the number of listed items bounded a page, which holds one of a node's few scan workers.

**Fix.** Besides the fix of X163, a page of `conflicts`, `deleted` or `history` ends after 65,536 lookups, including those for items that it omits. The browser follows the token of a short page of conflicts.
A query still cannot be canceled; the budget keeps it short instead.

**Test.** `TestMarksOfADeletedDirectoryDoNotDecodeTheChangesOfItsDeletion` in `internal/metadata/journal`, and the script X167.

**Cost.** Such a page may be short or empty although more items follow.
