# Finding metadata nodes

## Problem

Replicas took addresses from the stored membership, and corrected one only on a message from that peer or a new cluster map.
Voters that had both moved never exchanged a message, and the map needs their quorum. Separately, a node asked only its seeds for the
control leader. With more than five metadata nodes no seed may have a control replica, and the seeds could not register either.

## Options

| Option | Verdict |
|---|---|
| Store the map's addresses on every node | They are out of date in exactly the failing case. |
| Commit a membership change for each move | Needs the quorum that is missing. |
| Seeds name the control voters | A seed that has restarted and shares no group with them does not know them. |
| Every metadata node pings its seeds, and answers list the nodes heard from | Chosen. A seed learns of everyone who uses it, with no quorum and no stored state. |

Routers receive the same list with each probe, which replaces a special case for the control group. Their retry interval grows from
75 ms to 500 ms over the first 20 s of an outage, so an ordinary failover is unaffected.

An address changes only after the old one has ignored pings for 1.5 s. Passive silence would not do: two followers exchange no
messages, so each would admit a copy of the other.

## What the simulation found

Seeds 773 and 1387 of the first 1,500 stalled after a forced recovery. Two survivors had moved and the only seed was among the
lost nodes. The request of a forced recovery names the survivors' addresses, so they are now pinged as well.
