# X561: A repeated import uploaded only the recorded losses

**Found by** an independent test of the fixes in the file commands.

**How it showed.** It exited with 0 while 182 of 183 blocks stayed lost.

**Cause.** The fix of X212 trusted the list of lost ranges, which grows as the cluster checks its partitions.

**Fix.** Any recorded loss in the destination makes the import upload every equal file again. Damage that no read or check has found is still not noticed.

**Test.** `TestImportUploadsLostBlocks`.

**Cost.** Not measured.
