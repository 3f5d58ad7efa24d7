# X524: A first sync downloaded ignored files

**Found by** an independent test of sync.

**How it showed.** A new device had over half of 200 ignored files.

**Cause.** The server's version of the rules applied only to uploads until it was on disk.

**Fix.** `CheckDownloadable` applies it to new downloads too.

**Test.** `TestFirstSyncDownloadsNothingThatTheServersRulesIgnore`.

**Cost.** One more read of the ignore file for each of its revisions.
