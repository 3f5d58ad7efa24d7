# S220: an open without a write made a conflict copy

**Found by.** An independent test of the fix for [D58](D58-edit-with-a-preserved-mtime.md).

**Symptom.** A program opened a file with `O_RDWR` and closed it while a download replaced it. The unedited revision became a conflict copy.

**Cause.** The close of a writable descriptor counted as a write, because a write through a mapping causes no other event.

**Fix.** A displaced file is kept only after a reported write. Where a wrong guess costs only a hash, the close still counts.

**Test.** `TestOpenWithoutAWriteKeepsNoDisplacedFile`, and the script.

**Rejected or failed.** Undoing the exchange would let an application that has just loaded the new revision save over the old one.

**Cost.** An edit through a mapping that resets the mtime, wholly between the last check and the exchange, is missed, as before that fix.
