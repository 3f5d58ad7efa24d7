# Ending the wait for lost voters

## A forced recovery that never finished

A restarted voter stopped probing the peers that had given a trusted answer. When one of them started a new epoch, the voter never
learned of it, kept its old replica and ignored the invitations. The group refuses commits until three survivors vote, so it waited for good.

Recovery now probes every voter. A leader also sends its membership to an invited node that still has a former replica, which may know
no current member. Reading the code showed two more faults of the kind: the command returned before the shards accepted commits, and a
survivor's death during the recovery left a leader that refused commits, which a second run took for a healthy group.

## Declaring a node destroyed

| Option | Verdict |
|---|---|
| Derive declarations from the removed nodes in the map | The map may be unreadable without a quorum. A permanent declaration would also let a replica with a much older disk recover in a membership that the destroyed node would have contradicted. |
| Store the declaration on each node | The same exposure, and a format change. |
| Keep it in the recovery that is waiting | Chosen. A later restart of all voters needs the command again, until the node is replaced. |

With five voters, one false declaration and one undetected rollback stay within the fault budget. With three voters the declaration
uses the whole budget. It is still accepted there, because starting an empty node under the same ID already has that effect.

An ordinary removal is refused while no other domain can take the voter's position, which is always so with five metadata nodes.
`--destroyed` removes the node regardless, and the position stays empty until a node joins.

## Limits of the simulation

Forced recoveries run only at the end of a seed, from whatever state its faults left, and only if each group keeps a current voter.
No disk is lost after that point. The checker requires that every command that any survivor had applied is kept.

Seed 22802 failed the first long run. A leader's entry was overwritten and its command refused; the node's disk was rolled back to before
the overwrite; it was the only survivor, and the forced recovery applied the command. One log cannot tell such a tail from an acknowledged one,
and dropping it would lose commits. That refusal only makes a gateway retry under the same idempotency key. The checker now
exempts refused commands in the tail that a forced recovery commits, and no others.
