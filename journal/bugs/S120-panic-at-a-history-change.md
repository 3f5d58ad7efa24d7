# S120: sync panicked at a change of history

**Found by.** The author of the format fixture, and a new test of S52.

**Symptom.** The client crashed at every start if a file in a subdirectory had an uncommitted change.

**Cause.** The remote tree was discarded in the order of node IDs. A listener then resolved the path of a file whose parent was gone.

**Fix.** Children are discarded first. Remote deletions, conflict copies and the scanner already use that order.

**Test.** `TestUncommittedChangesInASubdirectorySurviveAServerRestore`, `TestRandomOperationsLoseNoContentInAServerRestore`.

**Cost.** None known.
