# X231: a deleted package returns as a fragment

An independent test of the connectors found it. After the deletion of a colleague's package, a directory that was moved onto its parent restored only the files whose names the new version had.

The gateway no longer restores anything, and refuses the deletion outside `Trash` ([the decision](../webdav-deletions.md)). `testUnseenPackages` and `testTrash` in `test/webdav` show it. The script now deletes through `Trash`. The fix has no cost of its own.
