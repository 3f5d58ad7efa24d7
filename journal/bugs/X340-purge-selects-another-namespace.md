# X340: a purge erased versions in another namespace than the one that it named

**Found by** an independent test of leads on permanent loss. `tessera purge Acme:2026 --superseded` purged in the directory `2026` of `Acme`, although `Acme:2026` existed, and its output named no namespace.

**Cause.** The check for rival names saw only the caller's memberships, and the administrator's fallback cut the argument at its first colon.

**Fix.** A purge matches its argument against all namespaces, and refuses several matches, also two of one name of which the administrator is in one. The other administrative commands use the same rule when no membership matches. The command prints its target before it erases anything.
The purge of a file first resolves it with `GET purge`, and then names its ID and last revision, in the SDK too. That also closes X107, in which a late request erased the next file at the path. An administrator need not be a member, so `stat` could not serve as the lookup.

**Test.** `TestPurgeErasesOnlyTheTargetThatItResolved`.

**Cost.** A purge by name needs every shard, and up to four more requests. A file that is saved between the two steps refuses the purge, which must be repeated. Before cluster version 5 the request still names the path.
