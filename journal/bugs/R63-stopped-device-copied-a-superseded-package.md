# R63: a device that was stopped during a restore made a conflict copy of a package that it had not edited

**Found by** the independent test that found [R53](R53-restore-reverted-a-renamed-package.md). A database whose log had been checkpointed was affected too.

**Cause.** After a change of history, entries are matched by path. A member that a save in the new history had deleted counted as a new local file.

**Fix.** Before a conflict, such members become their own bases, if they are the only local changes, are unedited, have a revision with their content, and were deleted after all that the device knew.
The last condition keeps a member that a lost save had added again.

**Rejected.** Deciding for each member separately: beside a real local edit, the check for stale saves can withdraw a base, which was the loop in U22.

**Tests.** `test/syncsim/later_member_deletions_test.go` and `test/repro/recovery/R63-*`. **Cost.** One history request for each deleted member.
