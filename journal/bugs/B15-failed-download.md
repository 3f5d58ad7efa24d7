# B15: a failed download allowed a silent replacement

- **Found by:** An independent test of the browser and access control.
- **Symptom:** A click on Download counted as having the revision.
- **Fixed earlier:** No record allows a replacement any more: the page asks, and names the revision's author ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** The reproduction script, and `TestWebInterface`, "upload after two downloads".
- **Related fix:** After one's own rename of a colleague's revision, the prompt named oneself. It now names who saved the content, at the cost of one request
  (`TestReplacementPromptNamesTheAuthorOfTheContent`).
