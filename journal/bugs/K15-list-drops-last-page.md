# K15: `List` ended early without an error

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** When its context ended, `List` yielded 300 of 400 entries and no error.
- **Cause:** A page that waited for the consumer was dropped, and after the last page no request remained to fail.
- **Fix:** Dropping a page returns the context's error.
- **Test:** `TestListReportsCancellationWhileItsLastPageWaits`.
- **Cost:** None.
