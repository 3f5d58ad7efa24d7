# N1: a restore undid a removal whose first reply was lost

**Cause.** The gateway stored a removal or a link's revocation from the reply. After a lost reply, the retry with a new key found nothing to revoke, and stored nothing.

**Fix.** The [outbox](../revocation-outbox.md), from cluster version 4 on.

**Tests.** `TestEachRevocationEntersTheOutboxFromVersion4On`, `TestRevocationsAreCopiedWithoutTheControlGroupAndKeptUntilTheyAreDurable` and `test/repro/recovery/N1-*`, also with `--link`.
