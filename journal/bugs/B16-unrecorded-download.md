# B16: an unrecorded download allowed a silent replacement

- **Found by:** An independent test of the browser and access control.
- **Symptom:** Downloads from Conflicts or by middle click were not recorded.
- **Fixed earlier:** No record allows a replacement any more ([browser-shown-state.md](../browser-shown-state.md)).
- **Verified by:** The reproduction script, and `TestWebInterface`, "upload after two downloads".
