# X215: Status omitted the unsent files of an excluded directory

**Found by** an independent test of sync.

**How it showed.** While anything was pending or sync was offline, a file that was only on this disk was not listed.

**Cause.** The search ran only in the states `synced` and `blocked`. It also skipped entries that the server lacked, and one synced file could raise the time threshold above an unsent sibling.

**Fix.** The search runs after each change of the selection and for status requests, in every state. A file is listed unless it matches its kept base or the server's entry.

**Test.** `TestUnsentFilesAreListedWhileOtherChangesArePending`.

**Cost.** Repeated status requests spend up to a twentieth of the time on the search.
