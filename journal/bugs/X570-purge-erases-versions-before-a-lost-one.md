# X570: a purge still erased the only readable version of a deleted file with a lost block

**Found by** an independent test of the fix of [X165](X165-purge-erases-last-readable-version.md).

**Cause.** The list looked for lost blocks in the file's last revision, which may be a deletion or a save that no seq shows.

**Fix.** It examines the last version that a seq shows. One variant stays open: a shard learns of a loss only from the monitor's next round, so a purge directly after `fsck`, or before any check has found the loss, is not stopped.

**Test.** `TestVersionsOfAFileWhoseLastOneIsLostAreNotListed`.

**Cost.** One reverse scan for each file, in a namespace with lost blocks.
