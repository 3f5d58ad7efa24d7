# X415: the audit search missed events

- **Found by:** An independent test of the browser.
- **Symptom:** A project's name, or two words, matched nothing.
- **Cause:** Events name a namespace by ID, and the whole text had to be in one field.
- **Fix:** Each word must match a field, or the current name of the event's namespace. The page says that changes of files are not in this log.
- **Test:** `TestPagesStateTheTruth`.
- **Cost:** One search of the namespaces for each word.
