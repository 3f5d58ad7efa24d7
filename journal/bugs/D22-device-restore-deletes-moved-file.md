# D22: `restore --device` deleted a file that the device had only moved

**Found by.** An independent test of data loss in the clients.

**Symptom.** The command exited with 0, and a colleague's file was only in the history.

**Cause.** A move is undone by a deletion and an undeletion. The filter by path dropped the undeletion and kept the deletion.

**Fix.** A change stays in the plan only if each file and content that it removes was written by the device, is restored elsewhere, or is still current in its source. The command counts the entries that it leaves.

**Test.** `TestDeviceRestoreKeepsLastCopies`.

**Cost.** One listing for each deleted directory. A directory with such a file stays whole.
