# Sync: a save whose temporary file was already committed

**Found by.** CI under load: `TestSyncProcess`, "save with a backup rename follows a rename", failed once.

**Symptom.** Another device renamed an open document. A save that first removed the document or renamed it to a backup stayed at the old path as a conflict. No content was lost.

**Cause.** `rebindToRenamedFile` accepted only uncommitted files. In a slow save, the temporary file is committed before it gets the document's name. The simulation gives the same files and log messages as CI with 1 s between the steps.

**Fix.** It also accepts a file that was moved locally and is unchanged on the server, as a save by rename does when the document keeps its name.

**Test.** `TestSaveFollowsARenameAfterItsTemporaryFileWasCommitted`. Two of its three variants fail without the fix.

**Wrong guess.** The order of the watcher's scan requests is unrelated.

**Cost.** Any file that is moved to the old path within `--delete-delay` becomes the next revision of the renamed file. A save that leaves the path empty for longer is still a conflict.
