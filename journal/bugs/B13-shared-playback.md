# B13: a save ended a visitor's playback

- **Found by:** A test of everyday use of the release.
- **Symptom:** After a save the player failed, and after a rename the page said that the link was revoked.
- **Cause:** A link serves only the current revision, so the player read new bytes at old offsets. A missing path and an ended link give the same error.
- **Fix:** When the player seeks, waits, ends or fails, the page checks the file and reloads a new revision at the same position. A missing path shows its directory and
  says that the file was moved or deleted.
- **Failed attempts:** Reloading on the `error` event: with a shorter revision Chromium stalls without one. `load()` with the same URL: its media cache returned the old
  header.
- **Test:** `TestSharedMediaContinuesAfterASave`.
- **Cost:** One request for each seek.

## Renames and conflict copies

- **Symptom:** A rename within a shared directory still ended playback, and visitors saw conflict copies.
- **Fix:** A link reveals each entry's file ID. The page sends it along, and the gateway uses it if nothing is at the path and the file is still beneath the link.
  Listings omit a conflict copy whose original is in the same directory. One that is the only version stays listed.
- **Rejected:** Selecting by file ID alone, which loses a file that is saved by deleting and creating it.
- **Test:** `TestSharedMediaContinuesAfterARename`, `TestShareLinkAfterChanges`.
- **Cost:** A page of a shared listing may be shorter than its limit. An omitted copy can still be read by its name.
