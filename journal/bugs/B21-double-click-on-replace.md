# B21: one answer replaced more than it showed

- **Found by:** An independent test of the browser and access control.
- **Symptom:** A double click on Replace also answered the next prompt.
- **Cause:** The next prompt opens at once in the same position.
- **Fix:** Buttons already ignore the second click of a double click ([browser-shown-state.md](../browser-shown-state.md)), and the script passed. A prompt now also ignores
  clicks for 500 ms after the previous answer. The related mistake was in "Do the same for the other files", which replaced revisions that were saved after the answer.
  Those now get their own prompt.
- **Test:** `TestUploadResults`. It does not cover the 500 ms.
- **Cost:** None.
