# K2: an empty path published or rolled back a whole namespace

**Found by.** A review of release 596f63c.

**Symptom.** `link create "films:$UNSET"` shared everything.

**Cause.** An empty path meant the root directory.

**Fix.** Made earlier: these commands need `--whole-namespace`. The original reproduction passes.

**Tests.** `TestEmptyPathNeedsTheWholeNamespaceFlag`.
