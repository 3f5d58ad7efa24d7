# T23: a similar claim selected another person's account

**Cause.** The first sign-in compared names with the folding that keeps similar user names apart. That merges `ß` with `ss`, and subjects that differ in case.
A broad folding is safe for refusing a name, and unsafe for granting an account.

**Fix.** An email address may differ in NFC or NFD, and in letters that map to each other in both directions. Any other claim must be equal.

**Tests.** `TestClaimOfAnotherPersonSelectsNoUser`, `test/repro/access/T23-*`.
