# S190: stale saves through GIO replaced revisions

**Found by.** A search for real programs with the open case of [D15](D15-base-advanced-without-a-read.md).

**Symptom.** `gio save` replaced 15 of 20 unread revisions without a conflict, on ext4 with access times.

**Cause.** strace shows that GIO opens the file for writing, creates `.goutputstream-XXXXXX`, closes the file and renames over it. The inode was gone before its atime was checked, so the open counted as a read.

**Fix.** After that temporary name appears, the next close of an unused writable descriptor in its directory is no read.

**Test.** `TestOpenOfTheFileThatGIOReplacesIsNoRead`. The script now finds 20 conflicts, and none when the users take turns.

**Rejected.** Marking every open file of the directory would ignore another program's mapping.

**Cost.** One more pattern match for each created file.

## Closed by [supersession marks](../supersession-marks.md)

The rule for GIO's temporary names is deleted. Its save is judged by its bytes.
