# X591: rclone cannot add a file to a directory in another spelling

An independent test of the WebDAV fixes found it. Since the fix of X264, `checkCreatable` refused another normalization or case of any ancestor, and rclone uploads a new file under the local spelling.

**An attempt, undone.** In 6b66648c, `PUT` and `MKCOL` of a new entry accepted another normalization of its directory. rclone then reads the file's properties, so `PROPFIND` accepted that spelling for a file that the same device had written within a minute.
That made `rclone move` between the two spellings delete the file ([X820](X820-rclone-move-to-another-normalization-deletes-the-file.md)), and gave `rclone sync --no-unicode-normalization` a similar risk. A refused copy is the lesser fault, so the bug is open.

Another case is harder still. With `--ignore-case-sync`, rclone sends the same `MKCOL` and `PUT` as a plain `rclone sync` after a local rename, which then deletes what it lists under the stored spelling.
