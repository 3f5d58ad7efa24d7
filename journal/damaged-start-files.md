# Damaged files at start

## Problem

The independent check restored disks without a sync, which emptied `identity.json`. Three nodes exited, and their groups waited for an operator.
Reading the code showed the opposite fault too: a directory without that file was adopted by any node of any cluster.

## Identity

| Option | Verdict |
|---|---|
| Rewrite a file that does not parse | No. It adopts foreign data: a replica would vote under another node's Raft ID, and GC would delete another cluster's blocks. |
| Accept a file within one bit of the expected one | No. `metadata-0` and `metadata-2`, or versions 1 and 3, differ in one bit. |
| Two files with checksums | The observed fault empties both. |
| Always rejoin empty | Safe, but one bit then costs a whole disk of repair. |
| The identity as the name of an empty file | Chosen. It has no content to lose, and ext4, XFS, btrfs and ZFS checksum directory entries by default. `identity.json` covers its deletion. |

With both records gone, the data is moved aside and never deleted. It keeps its disk space until an operator removes it, so the node raises an alarm.
The test for that alarm found that `cluster status` dropped every alarm that a metadata node reported in its heartbeat.

## Audit

`TestClusterRestartsWithEachFileDamaged` stops a whole cluster, damages one kind of file on one node of each role, restarts, and saves.
It covers a flipped bit, a truncation, an empty file and a deletion, in 44 restarts.

| File | Before | Now |
|---|---|---|
| `credentials.pem` | No checksum, so a flip could change the cluster ID or a key. Other damage stopped the node. | Checksum and second copy. Join tokens expire, so enrolling again was no option. |
| Raft log, Pebble files, `.sum`, `.seg`, locks | Recovered | Unchanged |
| Raft log or Pebble file whose read fails with EIO | Reopened forever | Quarantined at the sixth consecutive failure. Doing so at the first would let a short outage of shared storage empty several voters. |
| `ticket-keys` | | Read only, not tested: a damaged key costs full handshakes. |

Pebble's `OPTIONS` has no checksum, and a damaged `MANIFEST` tail is ignored, so I expected wrong states there. One run with a flip and a truncation at every
offset of every file of a small database gave only `ErrCorrupt` or a prefix of the commits, which restart recovery treats as an old disk. The test keeps every 29th offset.

Not covered: the operator's own configuration file and `--http-certificate`, and `layout.json` of `tessera up`.
