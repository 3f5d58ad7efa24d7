# X204: A synced subdirectory ignored the project's ignore file

**Found by** an independent test of sync.

**How it showed.** `sync films:ep1` uploaded what `.tesseraignore` lists.

**Cause.** Only the file in the local root was read.

**Fix.** The follower reads the namespace's file before anything is planned, and again when the journal changes it. The state keeps a copy for offline starts.

**Test.** `TestSelectionAndBindingCommands`.

**Cost.** One more query at each start. A directory that the project ignores can no longer be synced by itself.
