# X585: `yarn.lock` beneath a `.git` name was still omitted

**Found by** an independent test of the fix of X522.

**How it showed.** The server lacked `site.git/yarn.lock` and `site.git/common/yarn.lock`.

**Cause.** Every file at the top of `NAME.git`, and every `*.lock` in one of git's directories, counted as git's own.

**Fix.** In `NAME.git`, only the names that git uses count at the top. A lock elsewhere has such a name, or is among refs, packs or reftables. `branches`, `common` and `remotes`, in which git no longer writes, are ordinary directories. Everything in `.git` itself is still git's own.

**Test.** `TestOnlyGitsOwnLocksAreOmittedBeneathAGitName`.

**Cost.** An unknown lock of a git extension in a bare repository is synced.
