# X591: rclone cannot add a file to a directory in another spelling

An independent test of the WebDAV fixes found it. Since the fix of X264, `checkCreatable` refuses another normalization or case of any ancestor, and rclone uploads a new file under the local spelling.

It is open. rclone reads a file back after its upload, so reads would have to accept the other spelling too. Two URLs would then name one file again, which is how X264 deleted it. Give both directories the same spelling.
