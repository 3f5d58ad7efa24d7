# X106, X107 and X341: an abandoned request undid a later one

- **Found by** an independent check of recorded histories (X106, X107), and a test of leads on permanent loss (X341).
- **How it showed.** After an outage of the administrator's link, a request that had timed out arrived. It restored a revoked access (X106), purged a newer file at its path (X107), or resumed a suspended garbage collection (X341).
- **Cause.** The gateway read the base when the request arrived, and the client's close followed one round trip later, which was the remainder of [T26](T26-abandoned-grant-undoes-revocation.md). A setting had no base at all.
- **Fix.** Every change outside the save path needs a [round trip to its client](../late-requests.md) before its command. Settings, drains, removals and imports of nodes name a version. The SDK resets the connections that it closes.
- **Tests.** `TestChangeWithoutABaseNeedsAClientThatStillWaits`, `TestAbandonedSettingDoesNotUndoALaterOne`, `TestPeerIsConfirmedUnlessItHasResetTheStream`, `TestClosedConnectionIsReset`, and the three scripts.
- **Cost.** One more round trip to the client for such a change, and for a setting one more to the leader. It was not measured.
