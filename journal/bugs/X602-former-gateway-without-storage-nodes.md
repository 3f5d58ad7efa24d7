# X602: a former gateway that reaches no storage node still serves (open)

It is what remains of [X542](X542-former-metadata-nodes-serve-after-a-restore.md). Neither option below was built.

| Option | Why not |
|---|---|
| The restored cluster calls the former metadata nodes, whose addresses its backup has | A gateway that reaches no storage node is most likely behind a partition, and so are its metadata nodes |
| A gateway serves only after a storage node has confirmed its history | From inside, this state equals an outage of all storage nodes, in which listings, moves and revocations work today. A storage node that has just started has no map either, so its answer would need the history in `map-floor.json` |
