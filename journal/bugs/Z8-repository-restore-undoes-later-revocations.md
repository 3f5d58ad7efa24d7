# Z8: a repository restore undoes later revocations (open)

- **Found by** an independent review of the limits that earlier fixes had added.
- **Why it stays.** Take two clusters with the same point, in one of which a token is revoked afterwards, and destroy both. The restore has the same input in both cases, so it either revives that token or ends every token.
  Ending every token and link would leave no device able to resubmit its later saves.
- **Why surviving copies are not used.** A repository also recovers from a stolen administrator's token and from a wrong purge. The revocations after the point are then the damage itself, and nothing tells them from intended ones.
  [X241](X241-gateway-repeats-purges-after-repository-restore.md) showed what repeating them does.
- **What holds.** A restore gives no access that its point lacked ([X240](X240-repository-restore-revives-admin.md), [X244](X244-repository-restore-readmits-removed-node.md)), and says that later revocations are undone.

**Review.** A non-author found that this argument holds only if no copy of a revocation survives. To discard the surviving copies is a choice, so a fix is left to try.
