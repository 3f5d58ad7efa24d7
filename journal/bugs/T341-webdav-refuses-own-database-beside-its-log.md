# T341: rclone deletes a database whose new version WebDAV refuses

Open. A `PUT` of a database conflicts while the previous version's log is beside it, also if the same device wrote both. rclone deletes the target after a failed upload.

Each alternative is silent where this one reports an error. Keeping the log corrupts the database if the new version has none, because `rclone copy` deletes nothing.
Deleting the log in the same commit drops the new version's transactions if its log arrived first. The order of the two revisions does not tell these cases apart.
