# X587: a move to a path that the project ignores deleted the file

**Found by** an independent test of the fix of X524. A file that was moved into a synced subdirectory of another project was deleted at its source and never uploaded.

**Cause.** That fix made a synced subdirectory follow the ignore file of its project. The search for the destination of a move still read only the local one, and took a synced directory for proof of the upload.

**Fix.** The search reads the patterns of the project too, and accepts no such proof if that read fails.

**Test.** `TestMovesToSyncedSubdirectories`.

**Cost.** One request for each searched subdirectory. If the user cannot read the other project, only the local patterns count.
