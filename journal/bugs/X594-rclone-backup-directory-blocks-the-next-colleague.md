# X594: a shared `--backup-dir` works for only one device

An independent test of the WebDAV fixes found it. The manual recommended `--backup-dir NAMESPACE/Trash`. rclone deletes an earlier backup first, which is refused if another device made it, and the message advised a move into `Trash`.

The refusal is correct. The manual and the message now name one backup directory per device. `testTrashOfAnotherDevice` in `test/webdav` covers the message. The script now follows the manual, and also checks the message for a shared directory.
