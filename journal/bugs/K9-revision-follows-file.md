# K9: a listed revision was resolved by path

- **Found by:** An independent test of the commands, the SDK and the HTTP API.
- **Symptom:** After a move, `restore`, `get` and `cp` with a revision from `log` used another file, or found none.
- **Cause:** `log` follows the file ID. The others looked up the path at the past seq.
- **Fix:** All three use `StatRevision`, which selects the entry that `log` shows and falls back to the path if it did not exist yet. A restore keeps the current path,
  also for the contents of a renamed directory and the logs of a renamed database.
- **Rejected:** Following the ID of every directory. Its history omits its contents, and restoring a path after two directories were swapped must return what was at that
  path ([path-revisions.md](../path-revisions.md)).
- **Failed attempt:** The first version followed a directory's ID for every revision that `log` lists. Two directories of one commit share that revision,
  and `TestTreeRestoreAfterADirectorySwapReturnsThePastContent` failed. The path now decides that case.
- **Test:** `TestHistoryCommands`.
- **Cost:** Up to three more reads. Where two files have had one path, `--revision` and `--time` now select the current one. A file that was renamed and then deleted
  returns as a copy if the revision precedes the rename.
