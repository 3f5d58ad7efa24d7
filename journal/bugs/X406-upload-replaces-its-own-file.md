# X406: an upload replaced one of its own files

- **Found by:** An independent test of the browser.
- **Symptom:** `Take.txt` and `take.txt` were both reported as saved, and one file existed.
- **Cause:** Replace for all also covered a file that the same upload had just saved under an equal name.
- **Fix:** An upload records each folded name before it commits. A file with a namesake in its upload replaces nothing, and becomes a conflict copy.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** One map entry for each file while the upload lasts.
