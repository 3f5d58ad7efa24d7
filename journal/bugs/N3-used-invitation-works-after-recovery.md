# N3: a forced recovery made a used invitation work again

**Cause.** The entry that deleted or replaced the invitation was lost, and no other record of it existed.

**Wrong guess.** That a restore does the same. It changes the cluster's secret, which signs the codes, so it ends every invitation.

**Fix.** A redemption or replacement enters the [outbox](../revocation-outbox.md) with the hash of the code and its expiry, and is copied before the reply.
The replay skips expired invitations. It redeems the others for a session that the same entry revokes, because a recovery can lose the finalization, and version 3 has no other conditional deletion.
A user who is at a limit of sessions therefore keeps the invitation, and the gateway logs a warning. [X253](X253-used-invitation-at-the-session-limit.md) ends that in version 5.
A sign-in first reads the history from the control group, which accepts commands a moment before the map shows the recovery.

| Option | Why not |
|---|---|
| A forced recovery deletes all invitations | Every open one would have to be sent again |
| Gateways refuse the recorded codes, with no replay | 100,000 later sign-ins would revive a code, even after the recovery |

**Tests.** `TestForcedRecoveryRevivesNoWayToSignIn`, `test/repro/recovery/N3-*`.
