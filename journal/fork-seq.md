# The fork seq: merging after a cluster restore

## Problem

A restore or a forced recovery ends the journal early and starts a new history, which reuses seqs. Devices hold the only copy of what was lost.
A device discarded its merge bases, listed the new tree and matched entries by path. Eleven fixes then guessed the bases back, from version lists filed by path and from the time of the former cursor.
Deleted files still returned (S52), as did the old paths of files that had entered a package (S136). State of format version 1 had no such time (U37). Random restores made conflict copies of packages.

The two histories share a prefix, and the tree at its end is the true merge base. Nobody knew where the prefix ended.

## Design

**Server.** A shard numbers its history IDs (`h`). A backup includes them; only the current record is left out. A change of history writes that one key.
A namespace writes its seq (`f`) before its first entry in a later history, so an idle namespace costs nothing and its head is its fork. `GET forks` returns the former histories with their last shared seqs.
A backup can be older than the device's history, or come from a sibling of it. So the device stores the list too, and takes the lower seq of the newest history that both lists name.

**Device.** If the cursor and the last acknowledged commit are not beyond the fork, only the history ID changes. Otherwise package `fork` rewinds the remote tree and the bases to the listing at the fork, by file ID.
Lost changes are then local changes, and the new journal is replayed as remote changes. The ordinary planner merges them, so moves, swaps, attributes, packages and databases need no rules of their own.
The listing is collected first, and only its differences are kept. The trees then change in one state batch, so a crash needs no recovery.

A record per changed node (`j`) holds five things that the planner lacks:

| Field | Why |
|---|---|
| The versions from the fork to the acknowledged one | Every device resubmits the same changes. When the journal shows one of them, the base advances, so a later edit, move or deletion is not concurrent. |
| The acknowledged version | A resubmission is no save by an application here. It is not classified, and does not count as a mass change. |
| The versions that a lost revert undid | A device that stopped among them resubmits one, also after the node is in sync ([T40](bugs/T40-restore-replaced-a-revert.md)). |
| Whether a deletion is held | See below. |
| The supersession mark of the lost save | Otherwise the resubmission would replace a colleague's revision silently. |

**Without a record** (a backup from before the finalization, or an older server), the same rewind runs with less trust:

| Precision | Seq | An entry becomes a base |
|---|---|---|
| Recorded | From the server | Always |
| Estimated | The last entry whose time is not after that of the cursor | Only if the device has seen that version, or that deletion |
| Unknown: no time, or an entry that does not fit the tree | The head | Only if its location and data equal the former base |

An estimate that is too low only replays more entries. One that is too high needs a clock that went back, or a backup from a sibling history. An unseen version then has no base, so it conflicts instead of being replaced.
Within such a range, a rollback to a version that the device has seen, or a move, can be undone. Every revision stays in the history.

## Deletions are held, because no device can decide

Take two histories after one backup. In the first, a user deletes `master.mov`. In the second, the user copies it to another namespace and then deletes it. The restore undoes the copy too.
The source's journal has the same entry in both, and a device need not be a member of the destination. Repeating the deletion is right in the first, and leaves the file in no namespace in the second ([S130](bugs/S130-repeated-deletion-after-a-restore.md)).
So the file stays on the server and off the disk until a user decides. A new file at its name waits too, because committing it would replace the old one.
A member that one commit deleted while it wrote its package or database is not held: no move between namespaces makes such a commit.

## Measurements

The simulation ran 300 seeds for each case (299 for estimates). One user makes 18 random operations on two packages and a few files, 12 of them after the backup. Users confirm every hold.
Each cell gives the runs whose tree equals the one before the restore, and then the runs with a conflict copy of a package. No run lost content.

| The second device | 247be6d | Recorded | Estimated |
|---|--:|--:|--:|
| Saw every commit | 78, 114 | 300, 0 | 284, 5 |
| Stopped before the backup | 65, 132 | 300, 0 | 284, 5 |
| Stopped halfway, and returns first | 46, 138 | 211, 26 | 209, 27 |
| Stopped halfway, and returns last | 28, 179 | 126, 84 | 126, 85 |

## The conflict copies that remain

- **A device that saw only part of the lost commits.** It has version 2, and another device has resubmitted version 3. The new journal is the same if a colleague made version 3 from version 1 after the restore, so both are kept. For the same reason, an entry that was created and then moved or deleted can return (T60).
- **A staged package that two devices resubmit at once,** if an entry has moved across its boundary. The winner's upload has new file IDs, so the other device cannot see that it includes the move. One of 1,500 seeds made such a copy.

## Options

| Option | Why not |
|---|---|
| Write each namespace's fork when the history changes | One apply would take time in proportion to the shard's namespaces |
| Only estimate from times | It is 95% exact above, but a clock would decide what is safe, and each device would list the whole tree |
| The device stores a hash of every entry, and searches for the fork | Its state grows with the journal, and older states have none |
| Diff against the new head instead of the fork | A difference then has no direction |
| Repeat the deletions that this device's own user made | `tessera cp` to another namespace and a local `rm` is S130 again |
| A conflict copy for a new file at a deleted name | Every device renames the user's current file, and each makes a copy of its own |
| Match a resubmitted creation by content and mtime at any path | A duplicate has both too, and one of the two paths would vanish |
| Each resubmission names the former cursor that it covers | Not built. It would remove most copies of the first kind, and needs a field in journal entries and a rule for files that the resubmitting device excludes |

## What failed on the way

- Any move to a package's path counted as a save of it. The guard of each package commit is such a move, so a separate deletion of a member was repeated without a hold.
- A backup in the middle of a staged upload has the package's file IDs under `.#upload-*`, where deletions are ignored. Such entries are no bases now, and the staging directory is deleted.
- A device's own conflict copy took a resubmitted version as its next revision, which hid the earlier one (2 of 1,500 seeds). A rewind now ends the reuse of every copy.
- The rules for saves through backups and recreated paths took resubmissions for saves, and restored deleted entries.
- An exclusion follows the move of its directory. After the rewind, the entry was at a path that no rule excluded, and was downloaded. That path is now excluded too.
- Listings omit a purged file at every seq, so it looks like a lost creation. The purge in the replayed journal removes it instead.
