# S99: resolving a conflict repeated a withdrawn exclusion

**Found by.** An independent test of the fixes.

**Symptom.** After `--include talk.key/media` and `resolve --keep copy`, the path was excluded again, and saves there were not uploaded.

**Cause.** The conflict copy has an exclusion of its own, which followed the copy back to the original path.

**Fix.** `--include` also removes that exclusion from the conflict copies. It finds them by name, and by the server's conflict links if either version was renamed.

**Test.** `TestIncludedPathStaysIncludedWhenItsConflictCopyIsKept`.

**Rejected or failed.** Dropping a copy's exclusions when it is resolved would upload what a user had excluded only in the copy.

**Cost.** If the server does not answer within 10 s, a renamed copy keeps its exclusion, and the command says so.
