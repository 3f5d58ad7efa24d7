# D15: the base advanced without a read

**Found by.** An independent test of the unreleased code.

**Symptom.** A stale save replaced a revision after its writer had first written an unchanged header, or had opened and closed the file.

**Cause.** The unchanged, still open file counted as a save of the new revision. An open without a write counts as a read.

**Fix.** A save with no new bytes leaves the base while its file is open. **The second case is open.**

**Test.** `TestEveryKindOfStaleSaveIsAConflict`.

**Rejected or failed.** inotify shows a read through a mapping as an open and a close too. Ignoring those would make a conflict copy of every turn in such an application. The atime could tell them apart only until the next write, and not with `noatime`; that was considered, not built.

**Cost.** None known.
