# Fuzzing

`scripts/fuzz LOG_DIRECTORY 10m 12` runs each target for ten minutes with one worker. On 2027-01-08, with Go 1.26.8 on a shared 32-core machine, all 43 targets
passed: 166 million inputs in 45 runs, and no failing input. 22 of the targets are new.

| Package | Target | Product code | Inputs |
|---|---|---|---|
| api | FuzzParseCursor | dd6909c | 7,526,787 |
| api | FuzzReadBlockFrame | dd6909c | 4,657,367 |
| api | FuzzValidatePath | dd6909c | 7,400,837 |
| api/wire | FuzzDecodeEntryRoundTrips | 1ec9b35 | 5,284,116 |
| api/wire | FuzzListingDoesNotAliasItsEncoding | 1ec9b35 | 5,853,001 |
| api/wire | FuzzParseFramesIgnoresReadBoundaries | dd6909c | 5,260,509 |
| block | FuzzUnpackList | dd6909c | 8,265,394 |
| client | FuzzInvitationURLRoundTrips | 1ec9b35 | 2,892,569 |
| client | FuzzParseGatewayURL | 1ec9b35 | 2,649,562 |
| client | FuzzWatchStreamDeliversNoGap | 1ec9b35 | 3,137,398 |
| cmd/tessera | FuzzParseDurationInDays | c807df1 | 1,087,171 |
| cmd/tessera | FuzzParsePastTime | 1ec9b35 | 1,199,247 |
| backup | FuzzReadFile | dd6909c | 902,987 |
| bench/workload | FuzzParse | dd6909c | 7,847,808 |
| chain | FuzzDecodeRequests | dd6909c | 2,611,882 |
| control | FuzzChangesReplyExpandsCompressedDelta | 1ec9b35 | 3,211,909 |
| gateway | FuzzCommitJSONRoundTrips | 1ec9b35 | 1,649,671 |
| gateway | FuzzContainsETag | 1ec9b35 | 1,654,644 |
| gateway | FuzzContentTypeAgreesWithPackageMIME | c807df1 | 1,597,310 |
| gateway | FuzzIfMatchNeverCreatesFile | dd6909c | 1,518,224 |
| gateway | FuzzParseCommitBody | dd6909c | 1,563,283 |
| gateway | FuzzParseRange | dd6909c | 1,511,593 |
| gateway | FuzzParseReadCall | 1ec9b35 | 1,272,297 |
| gateway/httpstream | FuzzDirectRequestAgreesWithNetHTTP | dd6909c | 2,128,242 |
| gc | FuzzDecodeWindow | 1ec9b35 | 2,702,817 |
| journal | FuzzCommandAndQuery | dd6909c | 2,089,574 |
| multiraft/wal | FuzzDecodeFile | dd6909c | 4,091,191 |
| node | FuzzMarkerNameRoundTrips | c807df1 | 2,691,299 |
| pki | FuzzLoadDetectsDamage | c807df1 | 2,201,292 |
| pki | FuzzParseJoinToken | dd6909c | 1,960,150 |
| rpc | FuzzClientFinishesCallAtMostOnce | 1ec9b35 | 2,129,366 |
| rpc | FuzzServerSurvivesMalformedFrames | dd6909c | 1,282,225 |
| segment | FuzzDecodeSummary | c807df1 | 4,583,456 |
| segment | FuzzScanRecords | c807df1 | 4,430,843 |
| settings | FuzzParseAssignments | 1ec9b35 | 7,061,494 |
| shard | FuzzDecodeContents | 1ec9b35 | 1,877,217 |
| syncer/ignore | FuzzStateDirectoryIsAlwaysIgnored | dd6909c | 7,040,590 |
| syncer/names | FuzzConflictNameIsValid | dd6909c | 7,508,642 |
| syncer/names | FuzzLockMatcherAcceptsOnlyDeviceLocalNames | 1ec9b35 | 7,621,304 |
| syncer/staging | FuzzRecoverDisplacedKeepsChangedFile | 1ec9b35 | 6,949,249 |
| syncer/statedb | FuzzNodeRecordRoundTrips | dd6909c | 1,949,004 |
| syncer/statedb | FuzzPendingCommitHasOneEffectPerOperation | 1ec9b35 | 888,629 |
| ticketkey | FuzzUnissuedTicketSelectsFullHandshake | c807df1 | 5,265,939 |

The two segment targets also passed at dd6909c, before their parsers changed.
The 14 targets of client, gateway, journal and rpc passed ten more minutes each at 2d6e8e2.

## Limits

- Checksums stop most mutated Raft logs, segments and backups before their inner decoding, which is generated protobuf code or fixed offsets.
- These have no target of their own: decoders that only call generated or library code (membership changes, write responses, histograms, JSON files, the OIDC issuer),
  `repair.unpackBatch` (a length check after `block.UnpackList`), single `strings.Cut` calls (bearer tokens, link tokens, invitation codes, `NAMESPACE:PATH`), and the web interface's JavaScript.
- `FuzzCommandAndQuery` covers page tokens.

## "context deadline exceeded"

An earlier run of `FuzzParseJoinToken` ended at its time limit with this error and no failing input. It is a race in Go's engine.

`CoordinateFuzzing` in `internal/fuzz/fuzz.go` waits on the `Done` channel of the timeout's context and calls `stop(ctx.Err())`. `stop` suppresses that error only if it
equals `fuzzCtx.Err()`, the error of a child context. `cancelCtx.cancel` closes the parent's channel before it cancels the children, so the child's error can still be nil.

A target with an empty body failed this way in 34 of 1,000 runs of 100 ms. `stop` replaces that error with any later one, so it hides no failure.
`scripts/fuzz` therefore counts it as a pass. It did not occur in the 45 runs above.
