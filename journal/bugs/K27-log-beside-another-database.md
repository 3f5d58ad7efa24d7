# K27: an undeletion put a log beside another database

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** Undeleting into an existing directory damaged a colleague's database.
- **Cause:** The fixes of K14 and B10 merged name by name.
- **Fix:** A file with its companions, or a directory with an extension, receives nothing if it holds another version. The result counts what was left out.
- **Test:** `TestRestoreLeavesUnrelatedEntries`, `TestUndeletionMixesNoVersions`.
- **Cost:** A plain directory with a name such as `example.com` counted as a package, until [K33](K33-dotted-directory.md).
