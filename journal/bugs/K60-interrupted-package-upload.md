# K60: an interrupted browser upload was listed as a version of its package

**Found by.** A lead from the review of [S140](S140-keep-copy-of-a-package-fragment.md), reproduced in Chromium.

**Symptom.** A package was dropped on its existing name, and the upload was canceled or the tab closed. **Keep copy** then replaced the package with the files that had arrived.
A new package had its final name from the start, so a colleague's package of that name was merged into it.

**Cause.** The page created the directory, and marked it as a conflict copy, before it uploaded the first file.

**Fix.** The files go to `talk (incomplete upload 1a2b3c4d).key`. When none is left, canceled or of unknown outcome, one commit gives the directory its name, or a conflict name and the mark.

**Test.** `TestInterruptedPackageUploadIsNoVersion`, `TestPackageWhoseNameIsTakenDuringItsUploadBecomesAConflictCopy`.

**Rejected or failed.** An ignored name, as sync uses, would hide files that the panel has reported as saved. One commit for all files is limited to 4,096 operations.

**Cost.** An interrupted upload leaves the directory until someone deletes it. Devices and share links see it meanwhile.
