# X229: a WebDAV `MOVE` pairs a log with another database

An independent test of the connectors found it. `rclone move` put one database's log beside a colleague's database, and a `MOVE` of only a log took committed rows away.

So that a log could follow its renamed database, the gateway skipped the check for every unseen source. The logs of an unseen database now move with it in one commit, and both ends of every other move are checked.
The client's following request to move the log succeeds if the log is already there. `testMovedDatabases` and `testUnseenDatabases` in `test/webdav` show it. The move of an unseen file costs three more reads.
