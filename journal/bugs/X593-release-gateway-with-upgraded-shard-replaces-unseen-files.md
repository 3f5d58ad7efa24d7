# X593: a gateway of 7b4767fc replaces unseen files after the shards are upgraded

An independent test of the WebDAV fixes found it. That gateway accepts a deletion and relies on the shard's `displaced_entry` to undo it. bb3e616c had reduced that answer to a file in the same directory, so a save that deleted a directory lost the colleague's files.

Current gateways now set `omits_restoration`, and any other query gets the answer of 7b4767fc. `TestWebDAVQueryOfEarlierGatewayFindsFileBeneathRecreatedDirectory` covers it. The cost is `webdav_restoration.go`, which stays while an upgrade from 7b4767fc is supported.
