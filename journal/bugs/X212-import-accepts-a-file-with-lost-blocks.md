# X212: A repeated import accepted a file whose blocks were lost

**Found by** an independent test of import.

**How it showed.** It said "on the server already" for a file that `fsck` had recorded as lost.

**Cause.** The comparison used only hashes.

**Fix.** If the cluster has lost blocks, the import lists those of the namespace, and uploads them from each equal file.

**Test.** `TestImportUploadsLostBlocks`.

**Cost.** One more request for each import.

**Still open.** A later run of the script failed on a loaded machine. By reading, a manual `fsck` reports a loss before the shard has recorded it, as in [X570](X570-purge-erases-versions-before-a-lost-one.md). Recording it before `fsck` returns would fix both.
