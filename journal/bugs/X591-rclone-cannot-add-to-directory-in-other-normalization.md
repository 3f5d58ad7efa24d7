# X591: rclone cannot add a file to a directory in another spelling

An independent test of the WebDAV fixes found it. Since the fix of X264, `checkCreatable` refused another normalization or case of any ancestor, and rclone uploads a new file under the local spelling.

**Fix.** `PUT` and `MKCOL` of a new entry accept another normalization of its directory, which rclone matches by default. rclone then reads the file's properties, so `PROPFIND` accepts that spelling for a file that the same device has written within a minute.
Listings, replacements, moves and deletions still need the stored spelling, so two URLs cannot make a program delete the file that it has just found (X264).

**Open.** Another case is still refused. With `--ignore-case-sync`, rclone sends the same `MKCOL` and `PUT` as a plain `rclone sync` after a local rename, which then deletes what it lists under the stored spelling.
`--no-unicode-normalization` has that risk now, if the two directories share no file name and the listing follows the upload.

**Test.** `testDirectoryInAnotherNormalization` in `test/webdav`, and the variant `normalization` of the script.
