# A metadata node whose state is far larger than its memory

## Hashing

Every replica hashed its whole state every 10 minutes, and held one view meanwhile. Now the leader scans 32 MiB from a cursor and proposes both bounds.
The cursor is in the applied state: kept in memory, it would return to the start at each restart, and the end of a large state would never be checked.
The period fell to one minute, so a pass covers 45 GiB a day. A first version cleared a "no majority" alarm at the next successful check, which is
now of another range. The alarm stays until its own range has been checked again.

## Bloom filters

Each commit looks up two random keys that are usually absent: its block and its idempotency key. Pebble has one filter for each table, and reads it
whole on a cache miss. Tables doubled in size with each level, up to 512 MiB, and the cache was 256 MiB on any machine.

`go test ./internal/raft/pebbleengine -run '^$' -bench AbsentKey -count 3`, on a loaded machine, with 32 MiB tables in the page cache and 15 MB of filters:

| Cache | With filters, µs | Without, µs |
|---|---|---|
| 256 MiB | 2.1, 2.4, 2.1 | 11.2, 10.6, 8.5 |
| 8 MiB | 64, 62, 66 | 10.1, 9.2, 8.4 |

Filters that do not fit are seven times worse than none. So tables stop at 32 MiB, the cache is a sixteenth of the memory, and the last level's filters are
skipped once the database is 128 times the cache. That ratio is computed, not measured: a commit stores about 300 bytes, and 2.5 bytes of filter for those two keys.
Beyond it a lookup reads one block, and a state that is larger than the page cache too costs one disk read for each.

## Compaction debt

`L0StopWritesThreshold` looked like a limit on level 0, but Pebble checks it only when it rotates its own memtable, and this engine ingests tables.
Nothing bounded level 0, and every lookup consults each of its sublevels. A hard stop would stall applying for a whole compaction. Commits are
paced instead: 128 MiB/s at 12 sublevels, halving with every two more. Its gain under a long ingest is not measured.

## Keeping voters current

A quorum commits without the slowest voter, so above capacity that voter falls behind for ever. Waiting for every voter would let one slow machine
hold up all saves. The leader waits for a voter that is more than 1 s behind only while its own state machine is busy at least half of the time.
That is overload, not a slow machine, and waiting lowers the leader's utilization, so a hopeless voter costs at most about half of the capacity,
and only until it leaves the memory log.

The first idea, a limit of 8 MiB of lag, fails with many groups: with 16 of them the memory log holds less than that of each.
`TestOnlyASaturatedLeaderWaitsForASlowVoter` covers the rule. The benchmark of raft-log-archive.md has equal voters, and none lagged in either version, so it shows no gain.

For a slow voter, that benchmark's ingest ran for 30 s while one voter was stopped for part of every 50 ms. These are single runs, on 6 cores of a loaded machine:

| Stopped for | Delay | Its lag in entries, every 5 s | Revisions ingested |
|---|---|---|--:|
| 22 ms | Off | 453, 805, 1,152, 1,345, 1,639, 1,836 | 1.69 million |
| 22 ms | On | 268, 307, 407, 595, 448, 397 | 1.21 million |
| 35 ms | On | 449, 780, 877, 1,030, 1,181, 1,640 | 1.23 million |

The second voter is too slow to be kept current at half of the leader's utilization, and is left to the alert. These runs also showed that the first
lag metric followed the voter's log, which was current, and not its state.
