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
- **Remaining:** A rename within a shared directory still ends playback, and visitors still see conflict copies, as part of the directory's content.
