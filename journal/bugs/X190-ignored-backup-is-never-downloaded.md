# X190: an ignored backup stayed a stub

**Found by** an independent test of the drive.

**Symptom.** A save renamed the old file to `scene.blend1`, which was ignored. After a purge of superseded versions, that backup gave EIO and existed nowhere.

**Cause.** Omitted stubs were hydrated only before a deletion, and this save is committed as an update.

**Fix.** Each stub that a move takes from its node gets a record in the log of stubs, which outlasts restarts. The engine hydrates those that it finds at omitted paths, lists them in its status, and keeps a deletion waiting for them.

**Test.** `TestOmittedEntries/IgnoredBackupIsDownloaded` in `test/drive`, and the script X190.

**Cost.** A directory that is moved to an ignored path is downloaded at once, not only when its deletion is confirmed.
