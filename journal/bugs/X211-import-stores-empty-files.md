# X211: An import stored an empty file for one that reports the size 0

**Found by** an independent test of import.

**How it showed.** On `rclone mount --http-no-head`, files of 5,000 and 3,000,000 bytes were stored empty, with exit status 0.

**Cause.** The importer and sync read exactly the listed size.

**Fix.** `localfs.CheckEnd` requires the end of the file at the listed size, in `import`, `put` and sync. The entry fails, and a repeated import stores it once the volume has learned the size. Spooling each such file, as `put` does for the size 0, was not chosen: it needs temporary space for a whole card.

**Test.** `TestImportStoresWhatItReports`, `TestReadGuardRefusesBytesBeyondTheReportedSize`.

**Cost.** One more read call for each file. Not measured.
