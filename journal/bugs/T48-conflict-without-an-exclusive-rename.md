# T48: a conflicting save was never uploaded without an exclusive rename

**Cause.** The fix of [S76](S76-rename-without-noreplace.md) blocked every action that renames, including the one that makes a conflict copy. The save of a package also waited for a colleague's move of it, which is blocked.

| Option | Result |
|---|---|
| Upload the copy, and leave the file under its name | The disk would stay untouched, but files, packages and databases would each need a second, stored mapping from local to remote names |
| **Rename the losing version to a new conflict name, and install no winner** | Chosen. It is the existing path for a winner that cannot be downloaded |

A rename without the flag endangers only a file that is created at its destination, and no application saves under a conflict name that does not exist yet.
For the same reason an earlier copy is never reused there, so each further save at the original path becomes another copy. That path stays vacant, and is listed as blocked.

**Test.** `TestConflictingSaveOnAVolumeWithoutAnExclusiveRenameIsUploaded`.
