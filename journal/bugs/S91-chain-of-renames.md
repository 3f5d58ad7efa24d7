# S91: a chain of directory renames became edits of other files

**Found by.** An independent test of the fixes.

**Symptom.** On bindfs, `mv ep2 ep3; mv ep1 ep2` put a colleague's file in the wrong episode.

**Cause.** As in S85.

**Fix.** As in S85.

**Test.** `TestChainOfRenamesWithWeakIdentitiesMergesWithEdits`.

**Cost.** None known.
