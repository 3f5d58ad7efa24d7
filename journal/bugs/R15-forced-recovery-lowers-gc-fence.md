# R15: a forced recovery rolls back the GC fence

Found by an independent test of server losses. GC collected the blocks of a running PUT, and the shard was then recovered from a replica without that fence. The PUT got 201, and its file had no blocks.

**Cause.** A new history raised the GC epoch only in the map.

**Fix.** The command that gives a shard its history ID also raises its fence to the map's epoch. A shard accepts nothing in a history before that command, so no pin of an earlier one passes.

**Test.** `TestNewHistoryRefusesThePinsOfTheOldOne`. **Cost.** A save that spans a recovery pins again. The field is absent in version 1 entries, which replay as before.
