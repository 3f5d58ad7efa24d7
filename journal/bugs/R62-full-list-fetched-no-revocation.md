# R62: a gateway with 100,000 revocations of a kind fetched none that it had missed

**Found by** a review of the limits of the fix of [U21](U21-gateway-never-learned-missed-revocations.md). An old cluster stays at that limit, so U21 returned there for good.

**Cause.** Records have no common order, so a fetched one was not allowed to evict any.

**Fix.** The newest tenth of another gateway's list may evict the oldest records. A gateway that returns after years thus costs the others at most their oldest tenth.

With that alone the script still failed: the gateway repeated its revocations oldest first, while one with an empty disk already served. It now starts with the newest, and removes members without waiting for the links.

**Rejected.** A time in each record changes two formats. Unlimited eviction cascades: each fetched record evicts the next one in the same list, and the newest end up oldest.

**Tests.** `TestGatewayWithAFullListFetchesOnlyTheNewestRevocations`, `TestNewestRevocationsAreRepeatedFirst`, and the variant `full-list` of `test/repro/recovery/U21-*`. **Cost.** A fetch that fails starts again from its first page.
