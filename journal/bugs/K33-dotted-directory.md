# K33: an undeletion omitted the files of `acme.com` without saying so

- **Found by:** An independent test of the fixes to the commands and the browser.
- **Symptom:** After someone saved one file at that path, `restore` said "is not deleted".
- **Cause:** Any directory with an extension counted as a package, and a plan without changes discarded its omissions.
- **Fix:** The [server's plan](K24-deletion-in-several-commits.md) uses the sync client's list of packages. If everything is left out, the command fails with a conflict that
  names an entry. `--json` has the omissions too.
- **Test:** `TestUndeletionReversesOneCommitAndReportsTheRest`.
- **Cost:** None.
