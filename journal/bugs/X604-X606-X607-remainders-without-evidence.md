# X604, X606, X607: remainders that are still open

A developer found them by reading the fixes of late requests and of moves. The options below were compared by reasoning, and none was built.

**X604.** Behind a proxy that ends TCP, a late WebDAV request has the bytes and the open connection of a new one. The options in [the decision](../webdav-late-requests.md) that need no TCP probe all turn ordinary saves into failures or conflict copies. A grant without `expected_role` names no state either.

**X606.** A move across volumes onto another user's copy leaves a new inode with the same content there, and no file at the source. `testCopyOfAnotherUser` makes the same disks with a rewrite and a deletion, and requires that deletion to be committed (T421).
Blocking whenever the other copy has a new inode would fix X606, and would block that deletion, also after each download into the other copy.

**X607.** A stopped source cannot register the versions that leave it. Registering each version when it gains a predecessor would cost a file per delivered save, and would mark the first save of every copy in another project.
Registering them when the engine stops is cheaper, misses a crash, and is the next thing to try. A file that was saved, renamed and moved shares no inode, name, size or mtime with its source, so only a rule that blocks every deletion behind any unsent file would order it.
