# S101: three exemptions by name applied to users' files

**Found by.** An independent test of the fixes.

**Symptom.** `cut (recovered 1).mov` was not uploaded if `cut.mov` was excluded, and a rename to that name lost against a deletion. A stale `.shx` font replaced an unread revision.
The same held for ignore patterns, for `(moved 1)`, and for any file whose name ends in `-journal`, `-wal` or `.wal`.

**Cause.** The fixes of S69, S84 and S96 took a name as proof of who made a file.

**Fix.** The engine records its own rename before it makes it, so the planner no longer looks at names. A recovered label counts only on a directory, and only for rules that omit a part of the original. A log or index is exempt only beside its primary file.

**Test.** `test/syncsim/labeled_names_test.go`.

**Rejected or failed.** Replacing the label rule with stored exclusions would upload the ignored files of the directories that earlier clients have recovered.

**Cost.** One fsync of the state for each temporary name, as in a swap. The state gains `pending_rename`.
