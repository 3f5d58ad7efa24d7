# X253: a used invitation worked again for a user at the limit of sessions

- **Found by** an independent test of the operator's tools, as the remainder of N3.
- **Cause.** The replay ends an invitation by redeeming it for a session that the same entry revokes. The limit of sessions refused that, and so did the daily limit of devices.
- **Fix.** From cluster version 5 that command only deletes the invitation.
- **Test.** `TestInvitationIsRevokedForAUserAtTheLimitOfSessions`, and the script X253.
- **Cost.** None. A history below version 5 keeps the released rule.
