# B17: opening a share link failed the uploads of its tab

- **Found by:** An independent test of the browser and access control.
- **Symptom:** Queued uploads were refused, and all records of downloads were erased.
- **Cause:** A public page cleared the identity that uploads used, and the resulting exception was taken for a full `localStorage`.
- **Fix:** Public pages keep the identity, and each upload holds its own.
- **Test:** `TestUploadResults`.
- **Cost:** None.
