# X162: conflict copies beneath a deleted directory blocked `purge --superseded` for good

**Found by** an independent test of the metadata core. The purge reported over 20,000 open conflicts, and none was listed.

**Cause.** The limit counted the keys of conflict copies, which the deletion of an ancestor leaves behind.

**Fix.** Only copies that exist count. From cluster version 5 the command deletes the keys of the others, 4,096 at a time, and asks for a repetition, so that its cost stays bounded. A copy returns only with a new revision, which stores its key again.

**Test.** `TestConflictCopiesBeneathADeletedDirectoryDoNotBlockAPurge`.

**Cost.** Until a purge has deleted them, each page of its list looks up every such key. It was not measured.
