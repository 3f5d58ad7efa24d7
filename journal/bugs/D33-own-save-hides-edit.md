# D33: a user's later save hid a colleague's edit from the browser

**Found by.** An independent test of data loss in the clients.

**Symptom.** The prompt named only the user, and Replace removed the edit without a conflict.

**Cause.** Only the last edit was examined.

**Fix.** Every edit since the base is.

**Test.** `TestUploadsAfterADownload`.

**Cost.** A base that is more than 100 revisions old always gives a conflict copy.
