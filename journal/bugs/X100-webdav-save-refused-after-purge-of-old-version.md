# X100: a purge of old versions makes a path unwritable through WebDAV

An independent check of recorded histories found it. Every `PUT` of one path by one device got 410, because the gateway first tried to restore a file that the device had once removed, and whose content was purged.

A save no longer reads or restores an earlier file ([the decision](../webdav-deletions.md)), and the deletion that started the case is refused. The case `delete-put` of `testUnseenRevisions` in `test/webdav` shows that refusal, which the script now accepts. The fix has no cost of its own.
