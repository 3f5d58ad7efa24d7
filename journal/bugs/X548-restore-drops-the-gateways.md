# X548 and X540: a restore dropped the gateways from the map

- **Found by** an independent test of the operator's tools.
- **How it showed.** With one of five metadata nodes down after a restore, no gateway served (X548). A gateway that was removed after the backup could not be removed again, and its certificate worked (X540).
- **Cause.** Each gateway registered as new, and so waited for every metadata node. A removal needed an entry in the map.
- **Fix.** The first map keeps the gateways, as out and without their URLs. Only `tessera up --restore` drops them. After a restore or a forced recovery, `node remove --force` records an ID that the map lacks.
- **Tests.** `TestRestoredClusterKnowsItsGatewaysAndCanRemoveLaterNodes`, and both scripts.
- **Cost.** A former gateway that does not return must be removed, as any lost one.
