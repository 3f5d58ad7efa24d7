# X570: a purge still erased the only readable version of a deleted file with a lost block

**Found by** an independent test of the fix of [X165](X165-purge-erases-last-readable-version.md).

**Cause.** The list looked for lost blocks in the file's last revision, which may be a deletion or a save that no seq shows.

**Fix.** It examines the last version that a seq shows.

**Test.** `TestVersionsOfAFileWhoseLastOneIsLostAreNotListed`.

**Cost.** One reverse scan for each file, in a namespace with lost blocks.

## A loss that the shard has not recorded

**Cause.** A shard learned of a loss only from the monitor's next round, so a purge directly after `fsck`, or before any check, erased the last readable version. That broke I14: the absence of a record is no proof of a copy.

**Fix.** `fsck` [records its losses](X212-import-accepts-a-file-with-lost-blocks.md). From cluster version 5, the gateway lists the blocks of each affected file's last version, and pins them with verified reads before it proposes the purge. It omits a file that has a block without a valid copy, and reports the loss. The idempotency digest covers the request, not the remaining versions, so a retry gets the recorded result.

| Option | Why not |
|---|---|
| Verify in the client | Other programs use the endpoint, and an administrator who is no member cannot read the blocks |
| Refuse the whole request | One damaged file would stop the purge that frees a full cluster |
| Only read one copy | It can come from the page cache while the disk is corrupt. It remains the fallback on full disks, where a pin cannot replace a corrupt copy |

**Tests.** `TestPurgeKeepsTheVersionsBeforeOneWithAnUnnoticedLoss`, which failed without the fix, `TestPurgeVerifiesTheLastVersionOnFullDisks` and `TestLastVersionIsListedInParts`.

**Cost.** One query for each file, and three reads of its last version for each request that names it. A purge is refused with 503 while a partition of those blocks has no three working nodes. A dry run verifies nothing.
A purge of 50,000 small files took 15.4 to 18.6 s, against 4.6 to 4.8 s before (`BenchmarkAdministerFiles`, 32 cores, three alternating runs). Large files were not measured. Listing and pinning several small files in one request has not been tried.
