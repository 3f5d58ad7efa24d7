# M18: a peer that does not read keeps a metadata node stopped

Found by a review. A gateway was paused during a backup, and the exporting node did not rejoin after a full disk was freed.

**Cause.** The database closes only after its views, and the export held one while it waited for stream credit. Snapshots hold none while they send.
The original reproduction no longer stalls, but the export still had this wait.

**Fix.** The export reads and sends on separate goroutines, and the reading one ends when the storage stops.

**Test.** `TestExportReleasesItsViewWhileThePeerDoesNotRead`. **Cost.** None.
