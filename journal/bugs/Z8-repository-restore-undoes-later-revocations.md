# Z8: a repository restore undoes later revocations

- **Found by** an independent review of the limits that earlier fixes had added.
- **Why it stays.** Take two clusters with the same point, in one of which a token is revoked afterwards, and destroy both. The restore has the same input in both cases, so it either revives that token or ends every token.
  Ending every token and link would leave no device able to resubmit its later saves.
- **Why surviving copies are not used.** A repository also recovers from a stolen administrator's token and from a wrong purge. The revocations after the point are then the damage itself, and nothing tells them from intended ones.
  [X241](X241-gateway-repeats-purges-after-repository-restore.md) showed what repeating them does.
- **What holds.** A restore gives no access that its point lacked ([X240](X240-repository-restore-revives-admin.md), [X244](X244-repository-restore-readmits-removed-node.md)), and says that later revocations are undone.

**Review.** A non-author found that this argument holds only if no copy of a revocation survives. To discard the surviving copies is a choice, so a fix is left to try.

## The fix: surviving copies are used

- **Two copies can survive:** the newest point of the repository, when an earlier one is restored, and the data directory of a gateway. The restore now adds the first, and a gateway keeps the second when it enters the new lineage.
- **Which kinds.** Those of devices, sessions, links, invitations and identities, and disabled or demoted users. If such a revocation was an attacker's, a sign-in or one command undoes it, and no data depends on it.
  Purges and changes of members and groups are still undone, which [X241](X241-gateway-repeats-purges-after-repository-restore.md) requires.
- **The operator must not be locked out** by a revocation that only a gateway knows. So the restore always issues a new token, and marks the rights of its user as retained in the map.
- **Tests.** `TestRepositoryRestoreRepeatsTheRevocationsThatAGatewayHasKept`, `TestRestoreOfAnEarlierPointRepeatsTheRevocationsOfALaterOne`, and the script Z8.
- **Cost.** A restore no longer undoes a mass revocation of devices; their users sign in again. `admin-token` changes in each restore with the original directory.
- **What remains** is the case of the argument above, in which no copy survives.
