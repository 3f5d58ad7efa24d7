# S106: rsync replaced an unread revision

**Found by.** A review of the fix for D15.

**Symptom.** rsync replaced 20 of 20 revisions that nothing on the device had read, with only a notice. `cp` gave conflict copies.

**Cause.** rsync opens the file that it replaces. The rename follows the close too soon for the atime to show that nothing was mapped, so the result was random.
The fix for D15 had made it uniform by counting that open as a read.

**Fix.** The same open now counts as no read. An access still does, so users who copy out, edit and copy in get no conflict. Nor does a file that the device has never used.

**Test.** `TestBasisFileOfRsyncCountsAsReadOnlyAfterAnAccess`, which replaces a test of the exemption.

**Rejected.** Without the temporary name, the events equal those of a program that maps a file and saves by rename. A wrong match now costs a conflict copy instead of a revision.

**Not changed.** A delta transfer, the default between machines, does read the file, as an indexer does. With `--temp-dir`, rsync is a case of D15.

**Cost.** A mirror that overwrites a colleague's edit makes a conflict copy.

**Why a delta transfer stays open.** Its generator opens, reads and closes the file, and its receiver then replaces it. If no block matches, `cp f source/f`, an edit there and `rsync --whole-file` cause the same events in the same order.
inotify names no process. That second history is an ordinary turn, and so is one that ends in a delta transfer, so ignoring the read would make conflict copies of turns by rsync.

## Closed by [supersession marks](../supersession-marks.md)

The rule for rsync's temporary names is deleted. Either kind of transfer is judged by its bytes.
