# X400: a file from a ZIP replaced a colleague's save

- **Found by:** An independent test of the browser.
- **Symptom:** After a ZIP download, Replace for all put an untouched old file over a later save. An edit of a file from a ZIP became a needless conflict copy.
- **Cause:** Only the download of a single file recorded a base.
- **Fix:** A ZIP download names its seq, and the browser records the directory, the selection and that seq. An upload takes its base from the newest archive that had the file. A record for each file was rejected: a large tree would exhaust the local storage, which clears all bases.
- **Test:** `TestNothingIsReplacedOrMisfiledUnasked`.
- **Cost:** Two requests before a download. An upload over an existing file makes up to two for each recorded archive that is newer than its base. The last 100 archives of a namespace are kept.
