# X281: a namespace with a quota could not store a file of more than 524,000 blocks

**Found by** an independent test at large volumes.

**Symptom.** The commit of such a file got `too_large`, and each attempt delayed the saves of other namespaces by up to 5 s.

**Cause.** The commit read the reference of every block of its new pages, against `maxCommitLookups`. One file cannot be split into several commits.

**Fix.** From cluster version 5, staging a page records the size of its uncounted blocks, which cannot grow while the page exists. After 32,768 lookups, a commit charges each further page with that size, and stores this reservation under the key `q`.
The shard's leader then counts one page in each `CountUsage` command, and releases its reservation. A page that loses its last reference releases it at once.

| Other option | Why not |
|---|---|
| Count at staging, or in commands before the commit | A refused or abandoned upload would fill the quota until its pages expire |
| Reserve the page's whole size | A new version of a large file, or a sparse one, would be refused although it fits |
| Count in `ExpirePages` | A purge waits until those commands have nothing left to do |

**Test.** `TestCommitUnderAQuotaDoesNotReadEveryBlockOfALargeFile` and `TestReservationsEnforceTheQuotaAndEndWithTheirPages` in `internal/metadata/journal`, `TestLeaderReplacesQuotaReservationsByTheExactUsage` in `test/httpapi`, and the script X281.

**Cost.** A new key and a new field, and one more read for each staged block under a quota; speed was not measured. A new block that occurs in several reserved pages is charged for each until they are counted, which caused [X621](X621-quota-refuses-a-file-that-fits.md).
Pages that were staged before the first quota or before version 5 have no measurement, and are still read in the commit.
