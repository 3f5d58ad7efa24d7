# Format fixtures

## Problem

The first fixture had five commits and 1,072 KB. It lacked most kinds of keys, a padded Raft log, direct writes and standbys, and no test said so.

## Decisions

- **Periodic content.** Random content stores each hash about 17 times (segments, summaries, logs, tables, backup), and a zip compresses each file alone.
  With five distinct blocks per file, 20 MB of files with lists of 6,145 blocks take 217 KB.
- **One workload, twice.** The first run ends up in tables and sealed segments, the second only in Raft logs and unsealed segments.
- **Recorded answers.** The archive holds 58 reads of revisions, 154 queries and 10 requests that finish interrupted operations, so the workload can change
  without changing what an old fixture expects. It also lists all 546 protobuf fields, which covers those that no workload sets.
- **Asserted shapes.** `listShapes` examines the files. Its first run showed that sessions and share links were only in the logs.
- **No expiry.** Links, sessions and invitations last 250 years, and periodic GC is off. With `go test -overlay` adding 100 years in `time.Now`, for the servers too, the test passed.
- **No private key in the archive.** The test derives the certificates' key from a constant.

Added before the first release: `AdvanceAge` entries, a forced recovery, a drained metadata node with its tombstones, a backup value that spans chunks,
`bootstrap.json`, and an audit outbox with one relayed and one unrelayed record. The counts above precede these additions.
Outbox records are in the Raft logs and the backup but in no table, because they last only a second. No storage node is draining.

Two findings from regenerating it:

- The old fixture failed as soon as shards wrote audit records: a replica that replayed its log got another state hash. After a release, such a change needs a new version of Raft entries.
- The writer no longer produced a direct write, because writes above 1 MiB had since moved to the page cache. The asserted shape caught it.

## Does the test detect a change?

Of 17 incompatible one-line changes (12 key prefixes, two MAC labels, the log's magic, the certificate name and the cookie name), it detected 16.
It misses a changed prefix of staged pages, which would only keep those pages forever.
It also detects changes to the prefixes of audit records and audit IDs, a field name of `bootstrap.json`, the joining of backup chunks and the effect of `AdvanceAge`.
The last passed until the test compared the ages themselves.

Wrong guess: five prefix changes seemed to pass, and I blamed the replica that rebuilds its state from its log. For four of them the cause was Go's test cache,
which does not see the server binary that the test builds; use `-count 1`. The commit that added a second replay without that replica gives the wrong cause.
The replay stays, because otherwise detection depends on which replica leads.

## Newer versions

| Found | Effect before the fix |
|---|---|
| The version of `bootstrap.json` was never checked | A newer plan was used and rewritten |
| JSON files were decoded before their version was checked | A newer `identity.json` could be reported as damage, with advice to delete it |
| A newer unsealed segment counted as damage | It got an empty summary, so compaction could delete it |
| A newer Pebble format counted as corruption | The metadata database was quarantined |
| Pebble opened before the Raft log's version was checked | It wrote a manifest before the refusal |
| Control commands and `credentials.pem` had no version | An older replica would skip unknown fields; newer credentials looked corrupt |
| The commit media type was matched by prefix | `.v10` was parsed as `.v1` |

These came from reading the code. `TestNewerFormatIsRefusedAndUnchanged` runs the binary against each newer file.

`ticket-keys` had no version either. A gateway replaces a file of another version instead of exiting: the file is a cache without a checksum,
so one flipped bit would otherwise stop the gateway, and keeping the file would retain old secrets forever.
