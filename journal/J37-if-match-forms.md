# J37: some forms of `If-Match` were not evaluated

**Found by.** A reading of the project's own records.

**Symptom.** `GET` with an empty header got 200. A write with a weak tag got 400.

**Cause.** An empty value was taken for an absent one, and a weak tag for a malformed one.

**Fix.** Both get 412. A write with a list still gets 400 and changes nothing: a commit has one base, and choosing it from the current state would give a retry
another request digest.

**Tests.** `TestStandardRequestHeadersAreEvaluated`.

**Cost.** None.
