# X603: a damaged journal entry stopped every device that had not received it

**Found by** reading the fix of [X160](X160-split-mixes-two-versions-of-a-value.md). The script of X573 shows it.

**Cause.** A split of 7b4767fc stored a mixture of two versions of an entry on every replica. Each read of it failed, and a device cannot skip a seq.

**Fix.** A read rebuilds the entry from the nodes that have a revision at its seq. The original order is lost, so the shard derives one in which each change is valid after the previous one: parents before children, and a name is vacated before it is taken. Where the commit exchanged names, a node passes through a temporary name.
A read also compares a large entry with the nodes if a purge has followed it, which finds a mixture that decodes.

| Option | Why not |
|---|---|
| The device lists the tree again | That listing deletes nothing, so it would bring back what colleagues have deleted. It helps neither 7b4767fc's clients nor other programs |
| Decode the intact parts of the value | The changes at each cut are lost, and nothing shows how many |
| Store the rebuilt entry with a command | It would wait for cluster version 5, and one command would have to scan a namespace |

**Limits.** The rebuilt entry omits the end of a supersession mark in that commit, so a device lists the mark until it reads the marks again. A commit that deletes and undeletes one directory is not rebuilt, and is [reported](X573-watch-stalls-at-a-damaged-entry.md). `fsck` still lists the stored value.

**Tests.** `TestRebuiltEntryHasTheEffectOfTheOriginal` compares both entries of random commits on a model that refuses an invalid step. `TestEveryShiftedJournalEntryIsRebuilt` and `TestRebuiltEntryKeepsItsOpenMark`.

**Cost.** The first read of a damaged entry on each node scans the current nodes of its namespace. A read of an entry above 256 KiB that precedes a purge makes one lookup for each change.
