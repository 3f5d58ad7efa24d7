# K41: `restore --device` deleted a file that had moved by a copy and a deletion

**Found by.** An independent test of the fixes.

**Symptom.** A colleague's file was only in the history.

**Cause.** The copy counted as the device's own content.

**Fix.** Content does not count as that if the device has deleted it elsewhere, in any namespace of the restoring user, and the plan does not return it.

**Test.** `TestDeviceRestoreKeepsLastCopies`.

**Cost.** The command reads the recent journal of each of the user's namespaces, and fails while one is unavailable. It cannot see other namespaces.
