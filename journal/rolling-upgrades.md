# Rolling upgrades

## Problem

Every release up to 247be6d needed all nodes stopped. A node raised its data directory at its first start, so there was no rollback, and a leader stamped Raft entries with its own release's version.
In a trial, one node that stamped version 4 crashed all four metadata nodes of 247be6d, which panic on a later version. Without the stamp it is worse: protobuf skips unknown fields, so old and new replicas apply one entry differently, and nothing fails until the hash check.

247be6d was already released, so the design had to work against its unchanged behavior:

| Input | What 247be6d does |
|---|---|
| Another frame version | Closes the connection |
| An unknown field of a command | Ignores it, and keeps its bytes in the records that embed the command |
| An unknown field of the map | Drops it when it leads and rewrites that record |
| `FailedPrecondition` in reply to a heartbeat | Exits |
| A later identity marker | Exits before it opens any other file |

## Decision

A replicated **cluster version** selects what every node writes. `cluster finalize` raises it in three steps: commit the target, let every node rename its identity marker, commit the version.
The middle step closes a race. A node may report the new release and be rolled back before the first commit. It then never reports a raised marker, and the second commit never happens.
The frame version stays 3.

### How a new field is gated

| Option | For | Against |
|---|---|---|
| An `if` at each use | No mechanism | Six changes of this release needed one, and a forgotten one is silent |
| A field option `since = 4` | Visible in the `.proto` file | It can be forgotten too, so a test needs a list of the released fields anyway |
| **A list of the highest released field number of each message** | A new field needs no declaration. The list has 40 lines | A new field must be numbered above the others. That was already necessary: a lower number re-encodes to other bytes on an old replica |

The list is checked in three places:

1. **The sender** refuses the command with `upgrade_pending`. Only it can, if the leader is old.
2. **The leader** refuses it too. A command carries its sender's cluster version, and the entry gets at least that. A retry until the leader's map catches up would instead fail saves while the control group is down.
3. **Apply** turns the field into an unknown one. The first design had new replicas refuse such a command. That diverges, because old replicas do not refuse an unknown field of a known action: they apply the rest.

The checks return at once at the latest version. They cannot see a new key, a new value of an old field or a changed outcome. Those are behind a comparison with the entry's version, and `test/upgrade` catches a missing one.

### A lost finalization

A restore or a forced recovery can return the map to version 3 while the data directories are at 4. Those nodes cannot be rolled back, so the leader repeats the finalization when a heartbeat reports a marker above the target.
It does so only once every node reports the new release. Otherwise one node's false report would make all old nodes exit.

### Rejected

- **Finalizing automatically once all nodes are upgraded.** It ends rollback at the moment when an operator first sees the whole new release under load.
- **An alarm for a pending finalization.** Running unfinalized for days is intended. Status has a line for it, and `tessera_cluster_version` has both versions.
- **Deleting the apply rules of versions 1 and 2.** A killed node has acknowledged entries only in its Raft log, and later rules can refuse them. That needs a mandatory intermediate release.

## Evidence

`test/upgrade` builds 247be6d, and rolls 9 nodes forward, back and forward again, with every second node killed. After each kind of command it exports the whole state from every replica and compares it key by key.
One run took 61 s, and acknowledged and read back 2,234 saves with no failure. With the third check above removed, it fails after 9 s.

A wrong guess: a node that waits for its disk builds its heartbeat elsewhere, so it reported no version and was refused as old. An existing test found that.
