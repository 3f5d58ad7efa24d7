# B23: uploads used all connections of HTTP/1.1

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** The listing was 22 s late during three uploads.
- **Cause:** After the fix of B14, each upload sent three requests at a time.
- **Fix:** All uploads share three requests. The script then measured 0.2 s.
- **Test:** `TestBlockUploadsShareThreeRequestsAndRepeatMissingBlocks`.
- **Cost:** Fewer bytes are in flight on a long link.
