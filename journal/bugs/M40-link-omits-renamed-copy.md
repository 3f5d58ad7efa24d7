# M40: a share link omitted a conflict copy that its author had renamed

- **Found by:** An independent test of the fix for [B13](B13-shared-playback.md).
- **Symptom:** Visitors did not see `cut alternative.mov`. They did see the `.dbf` and `.shx` of an omitted shapefile.
- **Cause:** The listing used only `conflict_of`, which outlasts a rename and marks only the primary file.
- **Fix:** A copy is omitted only if its history shows no rename since it was marked. Its companions follow it.
- **Rejected:** Matching the name, because a client of the API chooses the name of its copy.
- **Test:** `TestLinkOmitsAWholeConflictCopyUntilItIsRenamed`.
- **Cost:** Two reads for each copy in a listing, and one for each companion whose primary file is not on its page.
