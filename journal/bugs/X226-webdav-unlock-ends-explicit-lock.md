# X226: the end of a WebDAV lock ends a later `tessera lock`

An independent test of the connectors found it, and a check of recorded histories found it again as X101. A user ran `tessera lock` while their WebDAV program had the file open. After its `UNLOCK` or expiry, a colleague could save.

The shard acknowledged the existing lock, but left it marked as belonging to the leases. From cluster version 5, an explicit acquisition clears that mark.
`TestExplicitLockOutlastsAnEarlierLease` shows it. The cost is one lookup when a holder locks a file again.
