# Library contracts

The [code review](code-review.md) applied library contracts from memory. A second model, which wrote none of the code,
compared it with the source of the pinned versions.

## Fixed

Each test failed on the old code.

| Source | Mismatch | Regression test |
|---|---|---|
| fsnotify `updatePath`, `removePath` | If directories are swapped between the scanner's `stat` and `Add`, fsnotify keeps a path without a watch. The next `Remove` crashed the sync client with a nil dereference | `TestWatchIsRenewedAfterItsPathResolvedToAnotherWatchedDirectory` |
| Pebble `WriteOptions.Sync`, `commitPipeline.Commit` | An unsynced write can be lost even by a process crash, and an empty batch is never synced. A durable `statedb.Save` without changes left earlier saves volatile. No loss of files is known: a new commit or cursor is never an empty batch | `TestDurableSaveWithoutChangesSyncsEarlierSaves` |
| `net/http` `etagStrongMatch` | `If-Match: "02"` matched revision 2 in `PUT` and `DELETE` | `testConditions` |
| RFC 9110 list fields (from memory; `net/http` also reads one line) | `GET` read only the first line of `If-Match` and `If-None-Match`, unlike `PUT` | `testConditions` |

The watcher recovers from that panic, which occurs after fsnotify has deleted the path. No check before `Add` can close the race,
and a `Remove` before every `Add` would queue one event per directory in each full scan.

## Opened, with no further defect found

| Source | Checked |
|---|---|
| raft v3.7.0: `Config`, `Ready`, `Node`, `Storage`, `rawnode.go` | `MsgStorageAppendResp` is the last response. Votes and acknowledgements wait for all earlier writes. Returned slices are clipped. Merged apply responses release the same quota |
| `read_only.go`; `MsgReadIndex`, `hup` and `restore` in `raft.go` | Heartbeat contexts are forwarded and lost requests are retried. The single-voter workaround is necessary. Every `MsgSnap` that is stepped returns before its placeholder `ConfState` is installed. Every offer is reported |
| Pebble v2.1.7: `Ingest`, `DisableWAL`, `Flush`, `NewSnapshot`, `Close`, `vfs` | `Finish` syncs the table before ingestion. `Create` unlinks, so a leftover `flush.tmp` cannot truncate a linked table. The engine never uses Pebble's memtable. Iterators close first. No durability depends on `SyncTo` or `Preallocate`. A node holds its lock's closer until it exits |
| fsnotify v1.10.1: `Add`, `backend_inotify.go` | An overflow causes a full scan. A watch removed by `IN_MOVE_SELF` is added again before the directory is listed |
| `net/http` `fs.go` | Order of preconditions, strong `If-Range`, suffix and unsatisfiable ranges |
| Secondary pages on `fsync`, `rename` and server-sent events | `atomicfile` syncs the file, renames and syncs the directory. Events have one data line and end with an empty line |

## Deviations that remain

- `MsgStorageAppendResp` is delivered before the write is durable, deliberately. A commit still needs a durable quorum.
- `vfs.File` documents `WriteAt` only for `OpenReadWrite`, and `segment` uses it after `Create`. The default `Create` opens without `O_APPEND`, so it works. Check it when upgrading Pebble.
- fsnotify reports neither remote changes on network volumes nor an unmount. The periodic rescan finds them; `docs/editors/sync.md` now recommends `--poll`.
- Events have no `id`, so an `EventSource` that reconnects by itself repeats entries. The web interface reconnects with a new cursor.

Not opened: fsnotify's kqueue and Windows backends; recovery in `multiraft/core`; `segment` except its appender; the system calls of `localfs`.

## Specifications

The code, and a running gateway, were compared with the texts.

| Text | Opened | Result |
|---|---|---|
| RFC 9110 (`rfc9110.xml` of httpwg/http-core) | 13.1.1 to 14.3, and 15.3.7 | **Mismatch with 13.1.1, fixed** (`TestShareLinks`): share links ignored `If-Match`, so a resumed download received 206 from a newer revision. Precedence, weak and strong comparison, ignored dates, overflow, suffix ranges, empty files and the fields of 206 agree |
| `fsync(2)` (man-pages, 2016 edition) | All | `atomicfile`, the Raft log, new segments and a new data directory each sync their parent directory. `fdatasync` covers a changed size |
| `rename(2)` (man-pages, with `renameat2`) | All | `localfs` falls back on `EINVAL`, which means an unsupported flag. `atomicfile` renames within one directory |
| WHATWG HTML, 9.2 | **Only the introduction.** The available copies of the standard's source were far shorter than the current one and were not read. The dispatch rule and the authoring notes were read as quotations elsewhere | Heartbeats have data, so they are dispatched. The browser closes its stream on both kinds of `error` event |

Deviations that remain:

- `PUT` and `DELETE` answer a list, a weak tag or `*` in `If-Match` with 400 or 428 instead of evaluating it. They never write.
- `GET` treats an empty `If-Match` as absent, where 13.1.1 makes it false.
- On NFS a rename can succeed and report failure. The sync client's handling of that was not checked.
- Each tab holds one event stream. Over HTTP/1.1 (`--plaintext`, or some proxies), several tabs can use up a browser's connections to the host.

## Second reading of e8088fd and 66cc6e0

The replacement is as strict. Seeds, faults, step limit, the per-step invariant and the final exact count are unchanged.
It allows one GC cycle instead of two, and also requires uncondemned garbage to reach three copies. Condemned copies are exempt only
from that wait, not from the final count. The random test no longer starts its last cycle with under-replicated, uncondemned garbage;
`TestGarbageWithUnequalStampsIsReclaimedByTheNextCycle` covers one such schedule. This is from reading; the tests were not rerun.

## Transports

A model that wrote none of them read `client`, `eventloop`, `netio`, `rpc` and `httpstream`. RFC 9110 and `epoll(7)` were applied from memory.
Each test failed on the old code.

| Contract | Mismatch | Regression test |
|---|---|---|
| RFC 9110, 15.2: a client must accept 1xx responses before the final one | The SDK took one for success, so a refused commit was reported as saved. Gateways send none to the SDK, but a proxy may | `TestInterimResponseIsNotAnAcknowledgement` |
| `http.Transport` discards a 408 on an idle connection | The next request read it as a final refusal | `TestRequestTimeoutOfAProxyIsRetried` |
| `http.Transport` gives its dialer a numeric port | `Config.DialContext` received `HOST:https` | `TestDialContextReceivesANumericPort` |
| `http.Server` clears the write deadline after each response | Direct requests did not | `TestWriteDeadlineOfADirectRequestDoesNotApplyToTheNextOne` |

Deviations that remain:

- A direct request's context does not end when its client disconnects. The watchdog ends a request that makes no progress.
- After the first byte of a request, a parked connection waits for the second until the idle timeout (2 min), not the header timeout (20 s).
