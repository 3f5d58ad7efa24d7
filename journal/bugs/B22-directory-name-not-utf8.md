# B22: a dropped directory with an invalid name was read in a loop

- **Found by:** An independent test of the browser and access control.
- **Symptom:** Half of the files were not uploaded.
- **Cause:** Chromium gives an entry whose name is not UTF-8 an empty name, so it denotes its parent.
- **Fix:** Such an entry gets one failed row that names its directory.
- **Test:** `TestUploadResults`.
- **Cost:** None.
