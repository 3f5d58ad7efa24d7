# Revocations that outlast a restore

## Problem

A restore or a forced recovery returns to an earlier state, which has access that was taken away since. Gateways kept a file of revocations and repeated them ([J5](bugs/J5-recovery-undoes-revocations.md)), with five gaps:

| Gap | Evidence |
|---|---|
| A gateway stored a revocation only if it received the reply. A retry with a new key found nothing to revoke | `N1`, with and without `--link` |
| Lowered roles and purges had no record | `J5`, variants `lowered-role` and `purge` |
| Only gateways had copies, and they are the nodes that operators treat as stateless | `J5`, variant `gateways-lost` |
| A demotion was inferred from two successive states of a user, so a gateway that saw only the second stored nothing | `TestGatewayThatMissedADemotionCannotInferIt` |
| Links that a role change deleted had no record, and were deleted before the shard judged the change | `TestRestoreKeepsTheDeletionOfDormantLinksBeforeTheFinalization`, `H34` |

The new history was also served during the repetition.

## Design

1. **Outbox.** The Raft entry that ends a grant writes it down. A shard adds it to the [audit record](audit-outbox.md) that it writes anyway, and the control group has keys of its own.
2. **Copies.** The gateway sends the outbox to all gateways and up to nine storage nodes before it answers, and the leader does so every second. A record leaves the outbox when three storage domains have it, or all that are up. Gateways send new holders the backlog.
3. **Replay.** In a new history each gateway asks every storage node, repeats the union, and answers 503 until then: for everything until the control group has finished, and then shard by shard. Two silent domains cannot hold all three copies, so it waits only while three are silent. It goes on asking each node that joins or restarts, because a restored map lacks the nodes that are newer than the backup (`T24`).

A record names one grant, so a replay is harmless at any time and in any order:

| Record | Applies to |
|---|---|
| Device, session, link | That ID |
| Derived credentials | What that device has created, also in a history that has more of them (`T20`) |
| Invitation | The code with that hash, until its expiry |
| Enabled user, administrator, membership, linked identity | The period that began at that time |
| Role | That membership, while its role version is lower and its role higher. The replay leaves the version unchanged, so the result is the lowest role since the backup |
| Purge | That file ID, unless its last revision has a higher number or a later time than the purged one |

A file that is newer than the backup cannot be purged again, and a device that missed its purge would resubmit it. `GET forks` therefore lists the purged file IDs, which the device applies like purges in the journal (`T22`).

**Role versions** start above the history's file ID floor, so a grant in a later history exceeds every earlier record. A link stores the version at which its creator last gained write access, and works only while that is unchanged.
A change of a role also carries the version that its gateway has read. Without that, a command whose request had failed with 503 could apply after a later removal (`TestDelayedGrantDoesNotUndoALaterRemoval`). A stale version gives 503, so that only a client that still waits repeats the request. Enabling and promoting a user had the same fault, and carry `changed_at`.
The gateway reads that base itself, so it checks afterwards that the client is [still connected](bugs/T26-abandoned-grant-undoes-revocation.md).

**Another kind of access,** such as a group's member or a shortened expiry, needs a `GrantKind` that identifies one period of it, a call of `recordRevocation` or a `journalpb.Revocation` in its entry, and a case in the replay. An expiry that is part of the grant needs no record, because the backup has it.

## Options

None but the chosen ones was built.

| Option | Verdict |
|---|---|
| One log in the control group, which nodes follow | A removal works without the control group, and would then have no copy |
| Shard leaders replay before they record the history | It gates all gateways at once. But a cluster that is not finalized needs the gateways' replay, so there would be two |
| Every storage node is a holder | 400 connections from each leader. Asking all of them once per history costs less |
| New commands for the replay | A backup from before the finalization returns the cluster to version 3. A query plans a command that version 3 has instead |
| One role version per namespace | No record for former members, but removals would make unrelated additions retry |
| Sign the records | No secret outlasts a restore outside the backup. Instead, one storage node cannot cause a purge, and a purge's line has a digest |
| Refuse a revocation without three copies | It is in effect already. It gets 503 only without any copy, and stays in the outbox |

Wrong guesses: that a record of each derived credential replaces `GrantDerived`, that a purge by path sees the file's last revision (it sees the last one at that path), and that the operator needs only `/v1/cluster` during a blocked replay.

## What no design can do

Take two runs with the same backup. In one a device is revoked afterwards, and in the other it is not. If every disk that was written in between is then destroyed, both leave identical bytes, so any procedure treats them alike.
It either accepts the token in both, or revokes every token in both. The second keeps all devices from resubmitting the saves that the restore lost, so Tessera accepts it. An empty disk that answers is the same case: it looks like a node that never held a copy.
A restore needs the storage nodes for its blocks, so the copies are lost only in a failure that loses files too, or when all gateways and the holders in three domains fail while no file is on just those nodes.

The limit of 100,000 records of each kind is a choice, which bounds the memory of a holder.

## What version 3 keeps

`revocations/version3.go` and `dormant_links.go` serve only a cluster that is not finalized, or has lost its finalization. A role change raises no role version there, so the gateway first marks that user's replayed lowerings as retained in the map (`T21`). A forced recovery still applies the recent account changes with its new membership, in every version: that protects the operator's requests, which do not wait for the replay.

## Cost

A revocation waits for an fsync on the holders, for at most 0.5 s beyond the required ones. A role change has one read instead of two. An ordinary request gains a few atomic loads. None of this was benchmarked.
