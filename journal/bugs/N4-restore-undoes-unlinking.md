# N4 and T27: single sign-on gave access back in a new history

**Cause.** The unlinking of an identity had no record outside the control group (N4). The disabling of a user had one, but its replay does nothing if the
new history lacks that user, whom `oidc.create_users` then created again (T27).

**Fix.** The end of a link enters the [outbox](../revocation-outbox.md). The record names the time of the link, so that a replay does not remove a later link of the same identity,
which would open the account to whoever has its email address. Links from before version 4 all have the time 0.
Single sign-on creates no user whose name has a recorded disabling.

**Tests.** `TestForcedRecoveryRevivesNoWayToSignIn`, and the scripts `N4-*` and `T27-*`.
