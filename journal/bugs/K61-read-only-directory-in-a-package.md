# K61: a read-only directory blocked or mixed its package

**Found by.** A lead from a review of the staging code.

**Symptom.** An unprivileged client could not exchange a package that had a read-only directory. It was blocked, or updated file by file.

**Cause.** The assembly copied the permissions of each directory before it created the entries in it. Tests that run as root did not notice.

**Fix.** All entries are created first, and then get their attributes, parents first. The removal of an abandoned assembly makes its directories writable.

**Test.** `TestPackageWithAReadOnlyDirectoryIsInstalled`, which drops `CAP_DAC_OVERRIDE`, and the script.

**Not changed.** Linux refuses to move a read-only directory to another parent, so a package whose own directory is read-only cannot be exchanged. Status lists what is blocked.
