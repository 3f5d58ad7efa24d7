# X822: a save through davfs2 after a colleague's deletion is not stored

Open. An independent test of the fix of X595 found it.

**How it shows.** A colleague renames, deletes or creates a name within davfs2's `file_refresh` (1 s) before a save. The save succeeds on the mount and stays in `lost+found`. After a rename or deletion the server has an empty file. With 3 s between the two, the save is stored.

**Cause**, from reading the code. `LOCK` creates an empty file that this device has seen, so `ignoresIfMatch` is false and the outdated tag gets status 412. For a created name, `If-None-Match` is not ignored. davfs2's own `HEAD` check may also refuse the upload.

**Why it is open.** No fix was attempted. One needs traces of davfs2's requests in all three variants, and must not let a stale save replace a colleague's file. The content stays in `lost+found`.

`test/repro/run X822` shows it.
