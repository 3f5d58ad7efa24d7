# X228: a new directory undoes a WebDAV rename

An independent test of the connectors found it. After a rename or deletion of a colleague's directory, moving a new one to the vacated name brought the old one back. A second attempt deleted the files of the first conflict directory.

The gateway took the two requests for one save, and reused the day's conflict copy also for directories. It now restores nothing ([the decision](../webdav-deletions.md)), and only files reuse a conflict copy.
`testNewDirectoryAtVacatedName` and `testUnseenDirectories` in `test/webdav` show it. The script's variant `deletion` now deletes through `Trash`. The fix has no cost of its own.
