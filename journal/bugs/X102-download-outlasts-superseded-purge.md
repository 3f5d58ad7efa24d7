# X102: a download in progress delivered a version that `purge --superseded` had erased

**Found by** an independent test of request histories, with a file, a share link and a ZIP archive.

**Cause.** The repeated check asked only whether the revision could be described. An archive learned of purges from the journal, where this kind has no entry.

**Fix.** The check refuses purged content, for visitors too. Only a version with a successor can be purged, and the journal does show that save. So an archive checks each file that has been saved again when it starts to send it, and every 2 s while it does. An archive of a seq that is over 256 entries old checks every file.

| Option for archives | Why not |
|---|---|
| A journal entry for the purge | Devices of earlier releases would meet a new kind of change |
| A counter in the head | It waits for the finalization, and does not say which files to check |
| Check all changed entries every 2 s | After a save of 50,000 files the check would time out, and end an unaffected archive |

**Test.** `TestDownloadInProgressEndsWhenItsSupersededVersionIsPurged`.

**Cost.** One more read in each check of a visitor's download, and one for each such file of an archive. It was not measured.
