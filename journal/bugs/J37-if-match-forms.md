# J37: some forms of `If-Match` were not evaluated

**Found by.** A reading of the project's own records.

**Symptom.** `GET` with an empty header got 200. A write with a weak tag got 400.

**Cause.** An empty value was taken for an absent one, and a weak tag for a malformed one.

**Fix.** Both get 412. A write with a list, which also got 400, passes all its revisions to the shard (`Operation.other_base_revisions`, version 3).

**Rejected.** Choosing the base from the current state in the gateway, which would give a retry another request digest.

**Tests.** `TestStandardRequestHeadersAreEvaluated`, `TestWriteEvaluatesAnIfMatchList`.

**Cost.** None.
