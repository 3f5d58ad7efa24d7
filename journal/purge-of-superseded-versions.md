# Purging superseded versions

## The problem

The only way to free space was to purge a whole file. A project of renders needs its current files and none of last year's overwritten ones.

## What is erased

The first design reused the tombstones of a purge. Reading their consumers ended it, before it was built:

- A `purge` change tells a device to delete the file by its ID. A device that is a month behind, of this release or an earlier one, would delete a file that still exists.
- A listing at an earlier seq omits purged revisions. `tessera restore` of a directory to that seq would then delete the current file, as one that did not exist yet.
- Each tombstone rewrites a journal entry of up to 8 MiB.

So only the references are released, and a flag makes opening, copying and restoring fail. The journal and the listings stay as they were.
The cost is that sizes and hashes stay visible. The command frees space; to make a secret unreadable, purge the file.

## What is kept

- A move inherits its content without holding references, so the unit is a version: a save with the moves that follow it. The holder is purged last, so that a command can stop anywhere.
- The age runs from the replacement. Measured from the save, a file from 2020 that was overwritten by mistake this morning would lose its only good version.
- The last version of a deleted file was not superseded by anything, and stays.
- Keeping the superseded side of a mark restores a whole package as of one seq. Keeping only the marked revision would leave that package incomplete, so all versions of that seq stay.

## Through a restore

| Revocation | Outcome |
|---|---|
| The directory and the cutoff | Tiny, but a file that was moved out of the directory after the backup would lose versions that were never purged |
| One for each file | Exact, but a purge of 100,000 files would evict every earlier purge from the holders |
| **The packed list of one command** | Chosen. About 8 bytes for each version, in a kind of its own |

Two histories use the same revision numbers, so each element has 14 bits of its revision's time. The repetition checks every rule again, with the original cutoff:
a version whose successor was lost in the restore is current again, and is kept, also after the new history has overwritten it.

## Checks

`TestUsageQuotasAndSupersededPurgesMatchModel` compares the plan with a naive model, and then asks the state machine to purge every revision, in random order. Only the planned ones may go.

[usage-and-quotas](usage-and-quotas.md#measurements) has the times.

## What an independent test changed

| Find | Decision |
|---|---|
| `tessera restore` skipped each purged file and made its other changes. It mixed two versions of a package, and deleted the log of a current database | The restore is refused before its first change, as for a lock. Skipping whole documents would still delete a moved file whose earlier version cannot return. A restore of over 16,384 changes pays for one more listing |
| The replay into a backup from before the finalization gave up a second before the cluster finalized itself | It waits for version 4. It does not delay serving, because the finalization needs every node |
| Each command reads all open conflicts. A purge of 20,000 versions took 2.4 s with none, 5.0 s with 5,000 and 52 s with 50,000, where a save waited for 2.0 s (single runs on a busy machine) | A limit of 20,000. A reverse index of conflicts would remove it, but needs a migration |
| After a purge and garbage collection, a backup that lacks the replacing save has a current version without blocks | Inherent, because those bytes were erased on request. Reads gave `block_lost`, `fsck` named the files, and devices kept their copies and uploaded them |
| A save, a purge and garbage collection during `backup run` gave a point that `backup verify` called whole, although its current files had no content | The run exports the metadata again, and keeps its packs. It compares the lists of purges, because comparing a cutoff with its start time would trust clocks |
