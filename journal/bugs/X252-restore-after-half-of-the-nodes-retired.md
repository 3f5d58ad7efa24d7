# X252: a metadata restore stalls if half of the storage nodes were retired (open)

It is what remains of [R8](R8-restore-after-retired-rack.md). The retired nodes count as a mass failure, so they never go out, and the operator must remove them.

| Option | Why not |
|---|---|
| Stop counting unregistered nodes after a timeout | An operator who has started three racks of ten would have all partitions assigned to them, and the repair would fill their disks |
| Storage nodes store the removed nodes in `map-floor.json`, and report them when they register | Not built. It is evidence instead of a timeout, but needs a field in the heartbeat and a rule that keeps one node from removing others |
