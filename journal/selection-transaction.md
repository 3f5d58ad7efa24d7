# Selection as a transaction

`select` wrote only the binding, and a later scan dropped whatever the rules omitted, with its base. X201, X207, X215 and X217 all came from that.

## When the selection reaches the state

| Option | Result |
|---|---|
| List the unseen exclusions in the binding until a scan has applied them | Not built. It misses an unsent rename before the exclusion, because only a scan under the old selection finds that |
| Refuse a selection that covers unsent changes | Not built. Excluding a render is how a user stops its upload |
| Scan under the old selection, then under the new one, and save | Chosen. The first scan also applies an exclusion that an earlier release stored and never scanned |

The transaction also cancels the unsent deletions of omitted entries, and the effects of a pending commit on them. Both would otherwise turn an absence into a deletion if the entry is included again before the device is online.

## Where the bases stay

| Option | Result |
|---|---|
| Keep the nodes in the local tree with a flag | Not built. Every component that visits local nodes would need the flag, and one that misses it could commit a deletion |
| Ask the history whether a returning file was deleted | Not built. It costs a query for each file, and a purged file has no history |
| A table by inode identity | Not built. It fails on exFAT, and for a save by rename |
| A table by parent file ID and name | Chosen. It survives moves of ancestors, and nothing but the scanner reads it |

A returning entry gets its synced entry back, and the planner decides as after a time offline. An entry without a record is new, so a lost record can cause an upload but never a deletion on the server.
The records carry the history ID, because after a cluster restore the absence of a file ID is no deletion. No speed was measured.
