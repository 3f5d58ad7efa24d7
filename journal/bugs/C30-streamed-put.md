# A streamed PUT was acknowledged with two copies

**Found by** an independent test of the block path.

**Symptom.** A holder was destroyed during the upload, and the reply was 201.

**Cause.** The commit relied on writes that could be hours old.

**Fix.** A streamed PUT pins its blocks and pages like any commit. A round of pins that took over 3 s is repeated from the indexes, and again if a storage node failed meanwhile.

**Tests.** `TestStreamedPutHasThreeCopiesAfterAHolderDiesDuringIt`. `TestSlowRoundsOfPinsAreRenewedUntilNoDiskIsLost` covers the new rule for slow rounds.

**Rejected.** Repeating until a round is quick: that of a huge file never is.

**Cost.** One round of pins for each PUT above 1 MiB.
