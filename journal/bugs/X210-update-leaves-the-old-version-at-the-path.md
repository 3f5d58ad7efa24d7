# X210: `import --update` left the old bytes at a path

**Found by** an independent test of import.

**How it showed.** A sibling with a conflict name had the new bytes, and the import exited with 0.

**Cause.** The plan accepted any entry with a conflict label as the stored copy, before it tried the update.

**Fix.** The update comes first, and an entry that has the name of another source entry is no candidate.

**Test.** `TestImportStoresWhatItReports`.

**Cost.** None.
