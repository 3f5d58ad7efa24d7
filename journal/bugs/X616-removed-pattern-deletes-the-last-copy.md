# X616: removing an ignore pattern deleted the last copy of a file

**Found by** a developer who read the code of an earlier fix.

**How it showed.** A file was ignored, then deleted and purged on the server. When the pattern was removed, sync deleted it on the disk. An exclusion did the same.

**Cause.** Since X201 an omitted file keeps its base, so the server's deletion applied to it, with no proof that the content was kept anywhere.

**Fix.** A file that gets its base back has the flag `Reincluded` until the end of the journal shows that the server has it. Before such a file is removed or replaced by another, the engine looks for its content in the history. If that lacks it, the file is blocked. The flag is stored, because a starting client scans before it reads the journal.

**Rejected.** Uploading the file as a conflict undoes the purge (X201). Blocking every such deletion would make each device's user repeat deletions that the history can undo.

**Test.** `TestReincludedLastCopyStaysOnDisk`, `TestPurgeAfterAReinclusionDeletesTheLocalFile` and the script X616.

**Cost.** One history query for each such deleted file, in a job so that saves do not wait, and one journal read after a reinclusion. A purged file stays on a device that had left it out, until its user deletes it.
