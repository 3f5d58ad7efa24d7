# X208: An import omitted names that a listing has and a lookup lacks

**Found by** an independent test of import.

**How it showed.** On a volume whose character set lacks a name, `import` exited with 0 and stored 1 of 3 files. Sync said `synced`, and deleted such files for everyone if they had been synced before.

**Cause.** `statEntries` took ENOENT for a listed name as a concurrent deletion.

**Fix.** The directory is listed again. A name that is still listed after eight failed lookups is returned as an unreadable entry, which fails the import and is blocked in sync. While one exists, sync holds deletions, because the entry may be a synced one under another spelling.

**Test.** `TestListingSkipsOnlyNamesThatWereRemoved`, `TestImportStoresWhatItReports`, `TestUnreadableNameHoldsDeletions`.

**Cost.** One more listing of a directory from which an entry vanishes while it is listed. Not measured.
