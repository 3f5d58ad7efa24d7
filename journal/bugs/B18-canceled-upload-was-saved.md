# B18: an upload shown as canceled or failed was saved

- **Found by:** An independent test of the browser and access control.
- **Symptom:** The row said "Canceled" or "Failed" although the file was replaced.
- **Cause:** The page aborted a request that might have been applied, and reported every error as final.
- **Fix:** Cancel applies until the commit is sent; after that the row shows its result. A commit without an answer is "Result unknown", and Retry repeats it under its
  idempotency key. A response of a proxy with status 200 is no longer taken for an acknowledgement.
- **Test:** `TestUploadResults`.
- **Cost:** The single request for a file of up to 1 MiB cannot be canceled.
