# Cluster time

## Problem

A shard's leader gave each entry its own wall clock, and journal times never decrease. One leader a year ahead therefore
dated every later commit of its namespaces a year ahead, and `restore --time 5s` went back past all of them. The same
clock could date the GC epoch (periodic GC stopped), links, invitations, sessions and audit events, expire every session,
and empty a storage node's trash.

## Options

| Option | Verdict |
|---|---|
| Limit an entry's time to the last entry's plus a step | Not built. An idle shard needs a large step, so it does not bound the error |
| Carry each voter's clock in Raft messages | Not built. A one-way message gives only a lower bound: after a pause, all queued messages are old. It also does not serve gateways, which date links and sessions |
| Each node samples the metadata nodes' clocks by RPC and takes the median | Chosen. One mechanism for all roles, and no work on the save path except one median per Raft entry |

A sample is an interval, from the request to the reply, and the monotonic clock extrapolates it. The estimate of a peer is
the point of that interval nearest to the local clock. Correct clocks therefore give exactly the local time, and a time taken
by a client on the same machine between two commits still falls between them.

With only two clocks the earlier one is used, because a time that is too early is replaced by the last entry's.
A leader with no sample refuses commits (503) until it has one; it asks every 100 ms. Using time 0 meanwhile would have dated
a new namespace's first entry 1970.

Trash times moved to the monotonic clock, since they never survive a restart. A GC epoch time in the future counts by its absolute age.
Journal times that the first release has already stored in the future stay: time search needs them ordered.

## Test

Go reads the clock through the vDSO, so libfaketime has no effect, and time namespaces do not cover the wall clock. A hook in
package `clock` would miss any stray `time.Now`. `test/clock` instead builds the server with an overlay of package `time`.

## A wrong guess

The change made `TestFailuresThatBlockWritesDoNotWaitForDownDelay` fail in 27 of 30 runs; on the release it failed in 11 of 300.
I first blamed a tie between the stop and a heartbeat, and moved the stop by 1 ms, to no effect. The cause was the order of
registration, which decides the table: in the failing runs the three stopped nodes blocked no partition. The test now stops
the members of one partition, and passed 300 of 300 runs.
