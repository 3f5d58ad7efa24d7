# T104: slow uploads hold the credit of their namespace and shard

**Found by** ten `PUT`s at 100 KB/s into a namespace whose deliveries limited an import through another gateway.

**Symptom.** A further `PUT` of 2 MiB waited for 11 s, while a small save took under 1 s. That was one run. In another the namespace was congested for less than 2 s at a time, so there is no script.

**Cause.** A request held one unit of its namespace and shard for its whole transfer. Congestion by other requests lowered the bulk limit to 2, below the number of transfers in progress.

**Fix.** A `PUT` above 1 MiB, or of unknown length, takes neither. The shard's own queue bounds its one commit.

**Test.** `TestLongUploadsTakeNoCreditOfTheirNamespaceAndShard`.
