# X220: a stale save through davfs2 replaces a colleague's revision

An independent test of the connectors found it with editors that save by rename, by deletion or through a temporary file. The colleague's save was then in no current file.

The gateway put the colleague's file back at the path and answered 201, so davfs2 took that file for its own and sent its `ETag`. A save in place did the same, because davfs2 sends the tag of its latest listing with any application's bytes.

Nothing is put back now ([the decision](../webdav-deletions.md)). A renamed file stays at its new name, cannot be deleted, and its successor gets a supersession mark. The tags of davfs2 are only preconditions, so its save of a colleague's file is a conflict copy.
`testSaveAfterRename` and the case `davfs2` of `testUnseenRevisions` in `test/webdav` show it. The cost is a conflict copy also when the application did read the current revision.
