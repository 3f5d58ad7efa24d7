# Durability review of the speed work

Scope: the diff `5a8c0aa..22a1b9a` of `internal/{multiraft,journal,shard,metadata,segment,storage,chain,rpc,eventloop,repair,gc,placement,throttle,diskhealth}`,
read for data loss, stale reads, replica divergence, use after release, hangs and unbounded memory.
Not read: generated code, most tests, the small diff of `shard/admission.go`, and the gateway, control, route, fanout and client changes.

## Fixed

A node synced only the direct parent of a new data directory, and no parent of a new credentials directory. POSIX lets a
power loss remove an unsynced ancestor with everything beneath it. `atomicfile.CreateDirectory` now syncs the parent of each
directory that it creates (8f44a3b). The loss was reproduced on Pebble's crashable memory filesystem, not on a real one.

## Checked without a finding

| Change | Why it is safe |
|---|---|
| Deferred follower apply | A read waits for the applied index, and a waiting read disables deferral. Membership changes are never deferred. |
| Shared read barrier | The queries are counted before `ReadIndex` is queued, so later ones take the next barrier. |
| Padded Raft log | Zeros are written only after the newest frame. They fail the chained CRC, or with probability 2^-32 decode as one empty frame. |
| Record cache and arenas | `writeBuffer.Get` is the cache's only reader and copies the value. Both storage engines copy in `Set`. |
| Direct writes | The rewritten last page repeats the acknowledged bytes, as kernel writeback does. Every batch still ends with an fdatasync. |
| Cache eviction | `POSIX_FADV_DONTNEED` discards no dirty page. |
| Forwarded bodies | The body is reference-counted, and the suffix chunk has no spare capacity for another frame. |
| Two standbys | Quorums, reads and reconciliation enumerate all holders. Each change of standbys sets a new version and stamp epoch. A drop still needs pins from all three members. |
| Bounded purge | Old revisions are masked in `getNode`, so copies and restores refuse them before their references are released. |

## Experiments

- **Use after release.** With `go test -overlay`, `bufferpool.Put`, `writeBuffer.reuseArena` and `recordLog.reset` overwrote the
  released bytes. The `-short` tests of journal, shard, chain, rpc, segment, repair, storage, backup, gateway, multiraft and
  `test/repairsim` passed. The whole-cluster suites were not run in this mode.
- **Reads during direct writes.** Linux invalidates cached pages after a direct write, but treats that as best effort
  (`iomap_dio_complete`). A stale last page could be written back by the next buffered write or by the final truncation.
  Three goroutines reread the newest record during 25,200 synced appends (16,158 direct) to 126 files on ext4, Linux 7.3.
  None of 17.5 million reads was stale, and every record verified after cache eviction. The code was left unchanged.
  XFS and btrfs are untested; `storage.direct_writes=false` avoids the dependency.

## Left as it is

- The sync directory and the CLI profile directory are created without an fsync of their parents. Neither holds the only copy
  of acknowledged data.
- Until a purge's erasure finishes, its blocks keep their reference records. Reads by path, revision and journal are masked at once.
- Padding can make a metadata node reach `ENOSPC` up to 512 KiB per log file earlier.
