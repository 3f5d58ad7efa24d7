# T343: WebDAV deletes a save that followed a file to its backup name

A program renames a file, uploads the new version, and deletes the backup. A syncing device's save in between follows the file ID to the backup name, and was deleted without a conflict.

Moving the file back was rejected, because a file that was renamed on purpose and that colleagues edit would return too.
The deletion is refused instead, if this device renamed the file, another wrote it since, and its former name is occupied.
