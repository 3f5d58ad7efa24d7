# X595: a second save through davfs2 stayed in `lost+found`

**Found by** an independent test of the WebDAV fixes.

**How it showed.** The second save of a colleague's file never reached the server, and the application got no error.

**Cause.** The first save returned the tag of its conflict copy, and davfs2 sent that in `If-Match`. It uploads after the file is closed, so it cannot report status 412.

**Fix.** A `PUT` of davfs2 that goes to a conflict copy ignores `If-Match`. That also stores a save whose tag a colleague has outdated.

**Test.** `testRepeatedFileSystemSaves` in `test/webdav`, and the script X595 with davfs2.

**Cost.** None.
