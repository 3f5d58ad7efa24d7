# S43: a move between namespaces deleted its source first

**Found by.** An independent test of the sync client.

**Symptom.** With a stalled or polling destination, a later save, or an ignore rule, the file was current in neither.

**Cause.** The source relied on what the other engine had already scanned.

**Fix.** Each deletion is a query that every other engine of the process answers after a later scan, which includes its ignored entries. An uncommitted entry keeps its former identities.

**Test.** `TestMoveBetweenDirectoriesOfOneProcessWaitsForItsDestination`.

**Cost.** A stalled directory delays the deletions of the others. With polling, a deletion costs each a full scan.
