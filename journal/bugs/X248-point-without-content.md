# X248: a whole point had a current file without content

- **Found by** an independent test of the operator's tools.
- **How it showed.** Superseded versions were purged and collected during a run, through a gateway that then failed. The run, `verify` and the restore succeeded, and the file was unreadable.
- **Cause.** A run exports again after such a purge, but read the revocations only from the gateways that were up.
- **Fix.** The gateway collects them from a quorum of the storage nodes too, as in a new history. It uses a copy of its store, because it repeats only grants that are new to the store.
- **A wrong first version** also required that quorum for the list at the start of a run, so the script X260, which pauses the storage nodes, could not start one.
- **Tests.** `TestIncompleteRevocationsFailThePoint`, `TestRestorePointHasTheRevocationsThatItsGatewayHasMissed`, and the script X248.
- **Cost.** A run fails while storage nodes in three failure domains are down and not yet replaced.
