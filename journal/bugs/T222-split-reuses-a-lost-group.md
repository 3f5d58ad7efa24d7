# T222: a split reused the ID of a group that a forced recovery had lost

The only survivor of a forced recovery had a disk from before a split, so neither its map nor its parent shard knew the child. The coordinator counted the groups of the nodes that answered, once. The other nodes returned later with the child. The cluster then stayed unhealthy because of a group outside the map, and the next split chose that group's ID and stayed at `(copying)` for ever.

Fixed. The coordinator counts the groups every 5 s, and starts no split, until each metadata node that is not removed has answered in the new history. `TestSplitAfterAForcedRecoveryAvoidsTheGroupOfReturningNodes` covers it.

## Nodes that joined in the lost history

- **Found by** reading the first fix. Such a node is not in the map, so nothing waited for it. The script T222 shows the next split with the lost group's ID.
- **Fix.** Every node that answers before a forced recovery reports the shard count of its cached map, and the new history has at least that many groups. A storage node stores the count in `map-floor.json`, so a restart of all nodes does not lose it.
- **Test.** `TestForcedRecoveryReservesTheIDOfALostGroup`.
- **Cost.** Each storage node writes one small file for each split. The count is lost only if no reachable node had received the split's map.
