# X205: A synced package root merged two versions

**Found by** an independent test of sync.

**How it showed.** `sync films:Edit.fcpbundle` merged concurrent saves file by file.

**Cause.** The root is never taken for a package.

**Fix.** The command refuses such a root, and the engine blocks its commits while a rename or an earlier release has given it one. A first attempt took the engine offline instead, which failed 16 simulation seeds whose readers must keep downloading.

**Test.** `TestSelectionAndBindingCommands`.

**Cost.** Such a directory must be synced again through its parent, with `--only`.
