# X522: yarn.lock in a git worktree was never synced

**Found by** an independent test of the clients. Status said `synced` while the server lacked `site.git/main/yarn.lock`, and colleagues' changes in `site.git` stayed pending.

**Cause.** Each `*.lock` beneath `NAME.git` counted as the lock of a running git command.

**Fix, test and cost.** Those of [X525](X525-stale-save-in-a-git-worktree-is-silent.md).
