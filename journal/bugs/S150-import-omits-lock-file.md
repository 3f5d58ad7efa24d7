# S150: an import omitted a `.lck` file and exited with 0

- **Found by:** A review of the sync client.
- **Symptom:** If the server had another `bin.lck` beside `bin.avb`, the imported one was neither uploaded nor reported.
- **Cause:** Two devices each keep their own lock file until an application removes it. On a read-only volume none ever does.
- **Fix:** An import treats it like any file whose name is in use.
- **Test:** `TestImportUploadsALockFileWhoseNameIsTaken`.
- **Cost:** None known.
