# Audit outbox

## Problem

A gateway appended an event after its action, and only logged it if the control group did not answer within 5 s. In a partial partition,
5 of 595 acknowledged purges never reached `tessera audit` ([independent-check.md](independent-check.md)). A gateway crash between the two steps had the same effect.

Constraints: saves and the removal of a member work without the control group, gateways are stateless, and the save path gets no slower.

## Options for actions in a shard

Only the last was built.

| Option | Verdict |
|---|---|
| Record the intent first, and refuse if that fails | No member could be removed during an outage. The log would list actions that the shard then refused |
| Do not acknowledge | The action has taken effect, and has no event unless the client retries. A removal would look failed for the whole outage |
| Spool on the gateway's disk | Lost with the disk, and not atomic with the action |
| Send the event through another metadata node | Covers a partial partition, but neither an outage nor a crash |
| Derive events from namespace journals | Changes of members have no journal entry, and a reader would scan every save |
| Keep events in the shards and merge them on reading | No stable seq for `--after`, and reading needs every shard |
| **Outbox in the shard's state** | Atomic with the action, replicated, and part of backups |

- The record holds the command and its result. The relay formats the text, so a change of wording cannot make replicas diverge.
- The control group deduplicates by event ID. A high-water mark per shard would be smaller, but record numbers repeat after a forced recovery or a restore, so it would drop new events.
- A replayed idempotency key writes no record, which replaces the one-day window in [revocation.md](revocation.md#audit-records-of-retries).
- The gateway flushes the outbox before it answers, so the log normally has an action by its acknowledgement. Each shard's leader also flushes once a second, which costs one read when the outbox is empty.
- A backup reads the shards before the control group, so each action in it has a record, an event or both.
- The outbox has no size limit, because a limit would refuse removals. It is on disk, like the log that it feeds; a relay holds 256 records at a time.

## Other actions

Settings, draining, node removal and `gc resume` need the control group anyway, so their events are now in the Raft entry of the map change.
A backup is refused unless its event is stored first. `gc run` and `cluster force-recover` span many entries and their events hold their results,
so they answer 503 if the event is not confirmed. A forced recovery cannot record an intent, since the control group may be what it recovers.

## Cost

`PUT` of a member, with 3 metadata nodes and the client on 4 cores: 200 sequential requests, 20,000 from 50 goroutines, and 200 sequential ones again.
Every run logged exactly 20,400 events. The first and last rows ran alternately.

| Design | Runs | Median at first | Concurrent, per second | Median afterwards |
|---|---|---|---|---|
| Append after the action | 3 | 2.9-3.9 ms | 1,940-2,079 | 2.9-3.3 ms |
| Outbox, listed by a prefix scan | 1 | 5.4 ms | 671 | 11.0 ms |
| Outbox, listed by two counters and point lookups | 3 | 4.2-7.9 ms | 878-1,014 | 4.7-6.4 ms |

Wrong guess: that scanning an empty outbox is free. It slowed down as records were deleted, which Pebble's tombstones explain, and the leader would have paid that every second.

The remaining cost is one read and one Raft entry for each action. A commit gains one type switch; the save path was not measured again.
