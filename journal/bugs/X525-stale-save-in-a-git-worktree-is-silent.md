# X525: a stale save in a git worktree was silent

**Found by** an independent test of the clients, with `git clone --bare` and `git worktree add main`. A stale save of `site.git/main/app.js` replaced a colleague's edit with no conflict or mark.

**Cause.** Everything beneath a directory named `NAME.git` counted as git's own file, whose earlier state the reflog keeps.

**Fix.** In a bare repository, only the files at its top and the directories of git's layout count as git's own.

**Test.** `TestWorkingFilesBeneathABareRepositoryAreNotGitFiles`.

**Cost.** The lock files of an unknown git extension in a bare repository are now synced. A worktree that is named like one of git's directories, or is inside `.git`, is still taken for git's own.
