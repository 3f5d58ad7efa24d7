# K8: `put` saved a truncated file

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** A file that grew during the upload was saved at its first size, with exit status 0.
- **Cause:** Only reads checked the file, and the last read precedes the commit by up to 48 MiB of upload.
- **Fix:** `SaveRequest.CheckSource` runs between the upload and the commit. `put` compares size, mtime and ctime there, also for an empty file and for a file on standard
  input. It checks again after the commit, and then fails and names the revision that it saved.
- **Test:** `TestPutFailsIfTheFileChangesAfterItsLastRead`.
- **Cost:** `put` of a file of up to 1 MiB takes three requests instead of one. A `chmod` or a rename during the upload also fails it.
