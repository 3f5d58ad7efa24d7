# X286: deleting a directory took quadratic time

**Found by** an independent test of large volumes of data.

**Symptom.** After `rm -r` of 1,000 files, the client transferred nothing for 35 s. With 3,000 files it was still frozen after 60 s.

**Cause.** Each deleted file depends on its directory, so planning it returned the deletion of that directory again. That action reads the records of the whole subtree, and was then postponed for the search of move destinations, which starts only after the pass. A postponement made no node busy.

**Fix.** The executor tells the planner about each postponed action, of any kind, and the nodes that depend on it wait for the rest of the pass.
Counting postponed actions toward the limit of a pass was rejected: deferred nodes return to the top of the stack, so more than 4,096 of them could starve the rest.

**Test.** `TestWorkOfADirectoryDeletionIsLinear` in `test/syncsim`, and the script X286.

**Cost.** None known. Speed was not measured beyond that script.
