# T222: a split reused the ID of a group that a forced recovery had lost

The only survivor of a forced recovery had a disk from before a split, so neither its map nor its parent shard knew the child. The coordinator counted the groups of the nodes that answered, once. The other nodes returned later with the child. The cluster then stayed unhealthy because of a group outside the map, and the next split chose that group's ID and stayed at `(copying)` for ever.

Fixed. The coordinator counts the groups every 5 s, and starts no split, until each metadata node that is not removed has answered in the new history. `TestSplitAfterAForcedRecoveryAvoidsTheGroupOfReturningNodes` covers it.

A node that joined in the lost part of the history is not in the map, so nothing waits for it. The collision then needs a child whose voters are all such nodes, and a split before any of them returns.
