# B14: a browser upload mixed two saves

- **Found by:** An independent test of the browser and access control.
- **Symptom:** A file that was saved in place during its upload was committed as a mixture, and shown as "Saved".
- **Cause:** One streamed PUT commits at the end of its body, and Chromium checks the file only at the start.
- **Fix:** The page uploads a file above 1 MiB as blocks, reads and hashes it again, and then commits. A smaller one is read twice and sent from memory.
- **Rejected:** Relying on the browser's check of the mtime, which misses a write that keeps it. A digest header on the PUT, which would accept a prefix of a growing
  file.
- **Test:** `TestUploadResults`, `TestUploadOfAFileWithSeveralPages`.
- **Cost:** Each file is read and hashed twice. The page always cuts fixed-size blocks, so with the content-defined chunker its large uploads share no blocks with those
  of other clients.
