# X506: after a purge, requests for missing paths made other namespaces' reads fail

**Found by** an independent test of the metadata service.

**Symptom.** In a directory that had been deleted and created 1,000 times, a request for a missing path took 30 to 100 ms. With 64 such clients, every read of another namespace of the shard got 503.

**Cause.** Once a namespace has had a purge, a missing path is searched in all former directories, to tell `purged` from `not_found`. That search had no bound, and ran on the shard's one goroutine for point queries.

**Fix.** The search of a point query tries no further link after 256 lookups. With 1,024, one run of the script on a loaded machine still had a read of 1.0 s. It counts lookups and not former links, because one former link leads to a walk of the remaining path.
Moving the long searches to the scan workers would keep the code exact, but the same clients would then delay every listing of the node. An index of purged paths cannot follow the moves of their ancestors.

**Test.** `TestMissingPathAfterAPurgeSearchesABoundedHistory` in `internal/metadata/journal`, and the script X506.

**Cost.** The path of a purged file gives 404 instead of 410 once its directories have been replaced several times since. `history` and `purge` by path still search everything.
