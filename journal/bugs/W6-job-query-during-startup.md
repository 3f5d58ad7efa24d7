# W6: a job query could crash a starting metadata node

**Found by** the race detector in CI on a loaded machine, in `TestOutDelayContinuesAcrossElections`.

**Cause.** The handler of job queries was registered before `Service.Run` stored its replica. A query in between would have dereferenced nil.

**Fix.** `Run` registers it with its other handlers. The only earlier one reads the clock, and needs no replica.

**Test.** `TestJobQueriesAreServedOnlyOnceTheServiceHasItsReplica` fails without the fix. It checks the registration, and does not provoke the race.

**Cost.** None.
