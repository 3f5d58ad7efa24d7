# Independent code review

A model that wrote none of the code read it for data loss, wrong answers and leaks, and fuzzed its parsers.
The contracts of etcd raft, Pebble and fsnotify were applied from prior knowledge; their source was not reread.

## Fixed

| Kind | Finding | Regression test |
|---|---|---|
| Access | A request was authenticated only at its start. A revoked device could commit a slow upload at any later time | `TestUploadInProgressIsNotCommittedAfterRevocation` * |
| Access | A download outlived the revocation of its device, membership or link | `TestDownloadInProgressEndsWhenAccessIsRevoked` * |
| Access | A gateway cut off from the control group trusted cached tokens without limit | `TestGatewayWithoutControlGroupStopsTrustingCachedTokens` (requests only, not the closing of streams) |
| Wrong answer | Files of one commit share an ETag. After a directory move, `If-None-Match` gave 304 for another file, and `If-Range` would join two files | `TestETagOfAnotherFileWithTheSameRevisionDoesNotMatch` * |
| P3 | In the same case `PUT` and `DELETE` replaced the other file. The state machine now requires the seq of the move | The same test, and `TestWebInterface` for the browser's retry with that seq |
| Availability | A write got 507 in the seconds before the control group replaced full standbys | `TestWriteToAFullPartitionIsRetriedWhileTheMapHasWritableDomains` |
| Wrong answer | An interrupted forced recovery could leave the control group truncated under the old history ID | `TestForcedRecoveryChangesTheHistoryIDWithoutARequest` |
| Durability | A running node with a dead disk kept sending heartbeats, so its blocks stayed at two copies | `TestRunningNodeWithFailedDiskIsReplacedAndReturnsWhenTheDiskRecovers` |
| Resources | With kqueue the watcher would keep all descriptors after `EMFILE`, leaving none for polling. Not run on macOS | None: the kqueue watcher was later replaced by polling |
| Resources | Direct responses chose their TLS record size before parsing `Content-Length`, so the limit never applied. The effect on CPU is not measured | `TestDirectResponseOfOneBlockUsesSmallRecords` * |
| Resources | A state record with a distant parent ID grew the node table one slot at a time, to 2 GiB | `TestLoadingADistantNodeIDGrowsTheTableOnce`, `TestParentIDAboveTheStoredLimitIsCorruption` |
| Wrong answer | A browser's conflict copy took two commits, so closing the tab between them left it out of the conflict list. `PUT` now takes `conflict_of` | `TestPutCreatesAConflictCopyInOneCommit`, `TestWebInterface` |
| Access | An administrator's invitation for another user survived the revocation of the device that issued it | `TestSignIn` |
| P3 | `PUT` and `DELETE` carried no history ID, so a base revision from before a restore could match | `TestFileWritesOfAnotherHistoryAreRefused`, `TestWebInterface` |
| Availability | One unreadable sector in a segment without a summary kept the store from opening | `TestUnreadableSectorLosesOnlyItsRecordsUntilItIsReadable` |

Tests marked * were also run against the old code, and failed as described.

## Choices

- An ETag with the file ID would be exact, but clients build `If-Match` from the revision. The gateway instead checks for ambiguity,
  only when a condition matches. Ignoring conditions after every directory move would have ended resumable downloads in renamed
  directories. Responses are `no-store`, because revisions also repeat after a restore.
- `gateway.max_account_age` trades availability for revocation: a gateway cannot tell its own isolation from an outage of the control
  group. One hour gives an operator time to recover the group. A relay through metadata nodes would not help in a clean partition.
- A node with a failed disk suspends its heartbeats and keeps serving reads. If it exited, each restart would reset `repair.out_delay`.
- A forced recovery of the control group changes the history ID twice: once by the leader and once by the command.
- Signing out revokes a session, so it also ends that session's invitations. Exempting it would let the holder of a stolen session
  keep an invitation by signing out before the revocation.
- A segment whose scan skipped sectors gets no summary and is not compacted: either would make a transient read error permanent, and
  the store cannot tell whether the skipped records were replaced. It costs one segment's space and a scan at each start.

## Known and not fixed

Two findings that stood here were fixed later: [path revisions](path-revisions.md) and the [history ID](history-id.md).

- A disk that hangs without an error is bypassed but not replaced.
- The cluster's authority has no name constraints, and a join token obtains a certificate for any host name. Browsers should trust
  a `--http-certificate` instead.

## No defect found by reading

The order of durability and responses under `AsyncStorageWrites`; memtable ingestion against log truncation; fsync and rename order in
the Raft log, segments and sync client; the GC fence and I4 to I7; pooled buffers and `UnmarshalVTUnsafe`; request framing; server-sent
events. The remaining packages were read in the [second review](#second-review).

Both edits of `TestDedupHitDoesNotCountCorruptCopies` keep every assertion. They only establish its premise, that no intact copy exists.
With the longer hedge delay it no longer meets a hedged pin by chance.

Running the shard tests with `GOMAXPROCS(1)` keeps their assertions and schedules, and the race detector still checks happens-before.
They explore fewer interleavings; only the multi-process tests run that code in parallel.

`deadcode` found three unreachable functions, which are removed. The 200 largest duplicates outside generated code are
import lists, declarations and other runs of equal shape. Two copies of a cancellable sleep became `internal/base/wait`.

## Fuzzing

Each of the 21 targets ran for 10 minutes on one core, about 79 million executions with reruns. Twenty found nothing.
`FuzzNodeRecordRoundTrips` hung after 11 s. The first fix, a single allocation, was insufficient: the rerun failed after 9m56s on ID 2^28.
With the stored ID limit it passed 10 minutes. Use `-fuzzminimizetime=1s`: with it `FuzzReadFile` ran 1.2 million inputs instead of 0.26.

## Second reading of changed fault tests

By a model that wrote neither the tests nor the changes.

| Change | Verdict |
|---|---|
| f2ee83a, delete attribution | As strict. Either timed-out delete explains the entry, each explains at most one, and P3 still fails if no base was current |
| d22bb81, read reduction | As strict for generated histories. Revision 0 is current twice, so a false "not found" could be dropped if another read preceded the creation. The generator reads a file only after an acknowledged commit to it |
| 67ff4c5, `skip-gc-fence` | **Weaker**: skipped below 8 CPUs, and otherwise longer and without bursts. Accepted, because it tests the checker's sensitivity and no promise, and `test/repairsim` detects the same defect on every machine. Below 8 CPUs nothing shows that the chaos test would |
| 3e107db, floor measurement | **Not as strict.** A byte count became the tolerance of a rate, so 2% became 50% of the repair floor. The scheduler was correct. 3a8b67a restores 2%, over 30 s of fake time |
| `test/chaos` ignores P7 | Acceptable for the 5 s bound, which the race detector on two cores cannot meet. **Not acceptable** for a device that never catches up, which was also counted as P7 |

The arithmetic of `history.Outages` is right, but the P7 check exempted more than the promise does:

1. An entry was timed from its acknowledgement only. If that was late or lost, as in a failover, its deliveries had no delay.
2. A deliberate outage lasted until every node was ready, storage nodes included. P7 needs only a gateway and a quorum.
3. `worker --outage` exempted any interval, and the report did not show it.

P7 counts recorded up to 5a8c0aa are therefore lower bounds. An entry is now timed from its first delivery if that is earlier
(`TestUnacknowledgedEntryIsTimedFromItsFirstDelivery`), an outage ends when metadata nodes and gateways are ready, the report shows a
declared outage, and a device that never catches up is a `recovery` violation. An outage still lasts until all five voters are ready, not three.

## Second review

Read: `placement`, `fsck`, `throttle`, the control group's planning and status, `gateway/admission`, the benchmark's checking, timing and
reporting, every browser script and every command. The README's demo, the user guide's commands and the deployment procedure (on
loopback, without systemd) were carried out.

| Kind | Finding | Regression test |
|---|---|---|
| Wrong answer | `tessera put` of a file that was being written could save a prefix or a mixture of two versions | `TestReadFailsAfterTheFileChanges` |
| Wrong answer | It saved an empty revision of a file that reports size 0, such as those of `/proc` | `TestFileCommandsWithSpecialPaths` |
| P3 | `tessera rm --base` sent the file ID that the path has now, so after a directory swap it deleted another file | `TestRemoveWithABaseRefusesAnotherFileOfTheSameCommit` |
| P3 | In the browser, an old edit that was saved after a newer download replaced that revision without a prompt | `TestWebInterface` |
| Wrong answer | A share link ignored `If-Match`, so a resumed download could join two revisions | `TestShareLinks` |
| Wrong answer | "Keep copy" named its source by path, so a concurrent directory swap could substitute another file. It now uses the file ID | The existing conflict tests, which do not include that race |
| Availability | `serve --listen HOST:0` advertised port 0 | `TestListenPortZeroIsRefused` |
| Usability | `mv` between namespaces did not mention its copy when the deletion failed. `cp` of a namespace root into a directory failed. `lock` and `log` refused synced paths | `TestFileCommandsWithSpecialPaths` |
| Usability | Ctrl-C did not interrupt a read of standard input | `TestCopyInputReturnsOnCancellationWhileTheInputBlocks` |
| Usability | `init` accepted counts that only `cluster bootstrap` refused | `TestInitServeAndJoinFormAClusterWithProductionDefaults` |

No defect was found in placement, planning or admission. `deadcode -test` finds nothing outside generated code, no file exceeds 330 lines,
and the 25 largest duplicates outside generated code are declarations of equal shape.

Not fixed:

- The benchmark does not count a block that fails the SDK's hash check and is then fetched correctly.
- The browser's card for a directory conflict keeps its first seq. After a change beneath the directory, a choice that deletes it is refused until the tab is reopened.
- A namespace whose name contains a colon, or equals that of another of the user's namespaces, can be addressed only by ID.

## Third review

Read by a model that wrote none of it: the changes from 5a8c0aa to 22a1b9a in `client`, `api`, `cmd`, `fanout`, `gateway`, `node`, `pki`,
`bench`, `syncer` and `control`, without generated code. Each regression test failed before its fix.

| Kind | Finding | Regression test |
|---|---|---|
| Access | Every node has the ticket key, so any of them could resume the session of a device that trusts only `--http-certificate`. The key now also depends on `--http-key` | `TestSessionOfAnHTTPCertificateResumesOnlyWithItsKey` |
| Wrong answer | If a response was lost on a reused connection and the repeated request got a final 429, the SDK reported that nothing had changed | `TestOverloadAfterALostResponseOnAReusedConnectionIsNotReportedAsARefusal` |
| Availability | After a slow handshake, the spacing of dials could outlast a probe's timeout, so a long request left a healthy gateway | `TestProbeDialsDuringTheSpacingAfterASlowHandshake` |
| Availability | After a refused resumption, a caller's `VerifyPeerCertificate` received no chain, and its error prevented every full handshake | `TestSessionResumesOnlyAtGatewaysWithTheTicketKey` |

Resumption with `InsecureSkipVerify` is sound in the source of `crypto/tls` of Go 1.26.8. In TLS 1.2 and 1.3, a handshake that does not resume calls
`VerifyConnection` with `DidResume` false before the client's Finished message and before any ticket is stored. One that resumes completes only
if the server knows the session's secret. `loadSession` still checks the expiry of the leaf certificate, but not of the rest of its chain.

No defect was found in the race of watch requests, the ring invariants of `prependEntries`, or the gateway's start and loading of accounts.

Every change to an existing test or benchmark check in that range, in all packages:

| Change | Verdict |
|---|---|
| Disk model of `throttle`: 18 transfers instead of 6 | **Not as strict**: more transfers use spare bandwidth more easily. The original cases are restored, and pass. The new case with slow fsyncs needs its larger count: with 6 it used 48% against a bound of 50% |
| `--split-watchers` | **Not as strict**: a remote worker could stop before the last commits of the writers' worker. It now waits until no entry has arrived for 5 s, so only a commit after a longer stall at the end is missed. Delays are overstated if `OFFSET` is true, which nothing checks. Downloads are checked by content ID |
| A device's limit of 32 requests grows with its rate | As strict: arrivals and timing are unchanged, and the servers receive more concurrent requests. At the configured rates it changes only `rename` (83), `small-write` and `block-write` (51). Compare builds on those, or on `peak` above 14,600 saves/s, only with one generator |
| 7,500 devices per gateway instead of 6,000; a third thread per worker | No check changes, but the default topology of earlier measurements differs |
| P7 timed from the first delivery; outages without storage nodes; `recovery` violations; the floor test; five writable domains in `checkTransition` | Stricter |
| The journal's model and property test | As strict. They follow path revisions and pending purges, and still compare exactly |
| `TestFailoverSkipsTheGatewayThatJustWentSilent`, `TestWatchProbesUnreachableGatewaysConcurrently` | As strict: the same assertions with the new mechanism |
| `TestHeapHeadroomGrowsWithTheSaveRateUpToALimit` | As strict: exact values of the new formula |
| `TestCrashKeepsPrefixOfCommitsAcrossFullMemtables` | As strict: it still fills at least five memtables |
| The server of `test/syncsim` accepts attached blocks | As strict: it verifies their hashes, as a gateway does |
| The other changes | Added assertions, or new signatures and constructors |

No test was deleted. `workloads/` and the format fixture did not change in that range. The fixture dates from 43e8713, before it, and still passes.

Two findings that stood here were fixed later: the [ticket key](ticket-keys.md) and [purged entries in the ring](purge-visibility.md).

## Fourth review

Read by a model that wrote none of it: the product changes from 22a1b9a to fa16dcb, the test changes from dd6909c, and the
[transports](library-contracts.md#transports). Each regression test failed before its fix.

| Kind | Finding | Regression test |
|---|---|---|
| Durability | Read errors of a whole disk quarantined an intact replica, and a second quarantine deleted it. A new file must now be readable first | `TestNothingIsQuarantinedWhileTheWholeDiskIsUnreadable` |
| Availability | The SDK stayed on a gateway with an untrusted or expired certificate, although others worked | `TestUntrustedCertificateIsFinalOnlyIfNoGatewayRemains` |
| Availability | An RPC response that took over 5 s to arrive closed its connection as silent | `TestResponseInProgressKeepsItsConnectionAlive` |

The repetition of a GC cycle (1d2bc07) cannot lose a referenced block, by reading: each pass raises the fence before it lists references,
a selected partition is scanned from its first hash, and the handoff tracker decides only whether to repeat. Partitions that stayed
deferred were not reported; 42529f9 counts them.

Eight copies of a cancellable sleep and two of a directory sync were merged. The other 200 largest duplicates are declarations and import lists.
`dialPolicy` names the delays of the SDK's pool and computes the same values; the reconnection benchmark was not repeated for it.

| Changed test | Verdict |
|---|---|
| Heap tuning, `store_test.go`, `rejoin_test.go`, the SDK's pool tests, the harnesses of `repairsim`, `fanout`, `multiraft` and `syncsim` | As strict: new names, signatures or unused hooks |
| `TestSessionOfAnHTTPCertificateResumesOnlyWithItsKey` | As strict: the gateways still share ticket keys, so only `--http-key` separates them |
| `TestSessionResumesOnlyAtGatewaysWithTheTicketKey` | The same assertions on one attempt, because a call now fails over. Changed in this review |
| `diskhealth` | Stricter: the load also reads |
| `TestPaddedFileReplaysExactlyItsFrames` | As strict, on a real filesystem |
| The request sequence of a retried save in `syncsim` | As strict: still exact, with the cancellation |
| `test/formats` | Stricter: every earlier check remains or is subsumed |
| The skip condition of the direct write tests | **Not as strict**: a wrong `directAlignment` would have skipped them. The probe now has a fixed size |

Not fixed:

- For up to 10 s after a 429, an SDK probe cannot dial. A silent request without a watch then moves to another gateway, with the same idempotency key.
- An RPC ping waits behind queued requests, so a link that needs over 5 s to send them, with no response meanwhile, is closed.
- If the sync client's cancellation of a commit is itself refused without a record (403, 507), a delayed attempt can still cause a needless conflict copy.
