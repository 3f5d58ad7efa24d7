# X263: extracted files were empty after a power loss

- **Found by** an independent test of scenarios from public bug reports.
- **How it showed.** 7 s after `backup extract` had exited with 0, a power loss left all 20 files with their names and no bytes.
- **Cause.** Nothing was synced.
- **Fix.** Each file is synced before its rename, and each directory before the exit.
- **Tests.** `TestFilesAreSyncedBeforeTheirRenameAndDirectoriesAfterwards`, and the script X263.
- **Cost.** One fsync for each entry, up to 32 at a time. It was not measured.
