# J16: a replica that was wrong under valid checksums answered reads

The script rewrites a block hash in a stopped node's database, and that node later served another file's content.

**Cause.** One replica answers each read and decides each commit's reply. Pebble computes its checksums anew whenever it writes a table, so they accept whatever it was given. Replicas compare only 32 MiB of a group's state per minute.

**Fix.** From cluster version 4, `Apply` ends each value with the CRC-32C of its key and of itself. A node's revision is in its value, and for an old revision also in its key.
Every read from the database verifies it. A mismatch counts as a corrupt database: the request goes to another replica, and the node moves its database aside and fetches snapshots.
Snapshots and backups verify what they copy. Otherwise one damaged value could reach a majority, whose replicas would then all discard their state.

A migration through the log adds the checksums to older values, 1,024 keys per entry and at most 20 entries a second from each node. Its cursor decides which values have one.

| Other option | Why not |
|---|---|
| A marker byte in each new value, and no migration | Older files would stay unprotected, damage could remove the marker, and some older values can start with any byte |
| A comparison after each election. Tried: the script passed three times of three | It covers only the next 32 MiB, so it hides the script's small case and leaves any production shard as it is |
| Compare the whole state before a restarted replica serves | Each restart would scan the whole database |
| Compare each answer with a second replica's | It must cover reads, feeds and commit results at one log index, and fails where a gateway reaches only one replica |

**Cost.** Four bytes per value, and one read of the shard state per query. In a CPU profile of `BenchmarkCommit/overwrite` the checksums take 1.3%.
Ten pairs of simultaneous runs on a heavily loaded machine gave these CPU times per commit, as median (range) in µs. They cannot resolve a difference of that size.

| `BenchmarkCommit` | Before | After |
|---|---|---|
| rename | 21.4 (18.4 to 27.4) | 22.7 (18.2 to 31.3) |
| overwrite | 16.2 (12.8 to 19.8) | 16.6 (14.2 to 18.7) |
| create | 19.5 (14.4 to 23.7) | 18.7 (17.1 to 20.6) |

**Outside the fault model.** Only the periodic comparison finds these:

- A key that is missing, or that has one of its own earlier values with that value's checksum, while the rest of the database is current.
- A value that was wrong before its checksum was computed, by damage in memory or before the migration, or that changes in the cache after its verification.
- A change that recomputes the checksum. It is not a signature, and a random change passes with a probability of 2⁻³².
- The shard state record, which holds the format version and the cursor; the counts of block references, which Pebble merges; and the state of the control group. None of them says which blocks a file has.

For the first three no check on one node suffices: such a state is the right state of another history. Bit rot and torn writes fail Pebble's own checksums in all of these records.

**Tests.** `TestEveryChangedOrMisplacedValueFails`, `TestQueriesAndCommitsFailOnTheHashOfAnotherFile`, `TestMigrationKeepsEveryValueWhileCommitsContinue`, `TestLeadersFinishTheMigrationAfterTheFinalization`, `test/repro/metadata/J16-*`.
