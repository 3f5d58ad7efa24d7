# A17: a non-member locked the members out of a namespace

**Found by.** An independent test of the metadata path.

**Symptom.** With 32 stalled commits of a non-member at each gateway, all 294 saves of the owner got 429.

**Cause.** Admission charged the namespace in the URL before any check of membership, and by its spelling.

**Fix.** A request uses the namespace's share only if one of that user's requests there has succeeded in the last minute. Otherwise it has a share of its own,
within the user's.

**Rejected.** A read of the role before admission would add unadmitted work to an overloaded shard.

**Tests.** `TestNonMemberDoesNotUseTheRequestShareOfANamespace`.

**Cost.** The first requests of many members are limited by user, not together.
