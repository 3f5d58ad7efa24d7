# X193: a project that a restore had lost vanished from the drive

**Found by** an independent test of the drive.

**Symptom.** After a restore from before a project existed, the drive hid that project and was `synced`, although its cache had the only copy of the saves.

**Cause.** A former project was hidden if the server had acknowledged everything, even in a history that no longer existed.

**Fix.** A former project stays, read-only and `blocked`, if its history is not the cluster's and it has a complete file. The reason says how to keep the files and remove it.

**Test.** `TestProjectThatARestoreHasLostStaysOnTheDrive` in `test/drive`, and the script X193.

**Cost.** `status --wait` of the whole drive fails until the user has removed that project.
