# B40: a dropped package was merged into another version

- **Found by:** A review of the fix for D31.
- **Symptom:** Dropping `talk.key` added its files to the existing one, without a prompt for those with new names. The result was neither version.
- **Cause:** The browser treated a package as any directory.
- **Fix:** A package is uploaded only into a directory that the upload creates. If the name is in use, the user skips it or gets a conflict copy, which can then replace the original in one commit.
- **Test:** `TestDroppedPackageIsNotMergedIntoAnotherVersion`.
- **Cost:** Replacing a package takes that second step, and a second drop does not complete an interrupted one. A new package still appears file by file.
