# X212: A repeated import accepted a file whose blocks were lost

**Found by** an independent test of import.

**How it showed.** It said "on the server already" for a file that `fsck` had recorded as lost.

**Cause.** The comparison used only hashes.

**Fix.** If the cluster has lost blocks, the import lists those of the namespace, and uploads them from each equal file.

**Test.** `TestImportUploadsLostBlocks`.

**Cost.** One more request for each import.

## The remainder, and the first half of X610

**How it showed.** A later run of the script failed on a loaded machine. By reading, an import also exited with 0 after damage that no read or check had found.

**Cause.** A manual `fsck` only made the partition suspect, and the monitor's next round recorded the loss. More generally, the import took the absence of a record for proof of a copy.

**Fix.** `fsck` records a loss in the shards before it returns. From cluster version 5 the import no longer depends on records: `blocks/missing?verify=true` pins the blocks that it keeps with verified reads, and it uploads those that have no valid copy. An update does the same for the blocks of its base, of which a commit verifies only 16 MiB. Below version 5 the recorded losses decide, and are read from the shard instead of the gateway's cached map.

**Tests.** `TestFsckRecordsALossBeforeItReportsIt` and `TestImportRestoresBlocksWhoseLossIsUnnoticed`. Both failed without the fix.

**Cost.** A repeated import makes the storage nodes read three times the size of the unchanged files, in one request for each 32 MiB or batch of small files. It fails while a partition has no three working nodes, or lacks the space to replace a corrupt copy.
