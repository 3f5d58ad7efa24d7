# T347: a creation between a WebDAV removal and its save hides the removed file

One device deleted or renamed a colleague's file in order to save, and another created the empty path. The first device's save became a conflict copy of the new file, and the colleague's version was in neither.

The shard now also reports the displaced file when an unseen file has the path, and the save first makes a conflict copy of it. That copy's name has the revision, so that it is made once, also after it was resolved.
The search looks past up to 64 files that other devices removed from the path meanwhile.
