# X103: a change that got 403 or 507 was applied later

- **Found by** an independent check of recorded histories under faults.
- **How it showed.** With a gateway's link to the leader down, a viewer's only `DELETE` got 403. He was made an editor, the link returned, and the file was deleted.
- **Cause.** The gateway repeated the command through a relay, and returned that refusal as definite. The shard records neither refusal, so the first attempt was judged anew. The transport made only two kinds of error indefinite.
- **Fix.** A shard marks the refusals that it has recorded. After an attempt with an unknown outcome, every other refusal becomes 503. The control group records none, so that holds for all refusals of its account commands and settings.
- **Tests.** `TestOnlyARecordedRefusalFollowsAnAttemptWithAnUnknownOutcome`, and the script X103.
- **Cost.** During a failover, such a refusal takes one more attempt of the client. With a leader of 7b4767fc, a conflict does too.

**A regression of this fix.** It also turned a refusal for stale pins into 503, so the gateway no longer pinned again after a delayed commit. `TestFenceKeepsACommitFromReferencingABlockThatWasErasedAfterItsPins` showed that.
The gateway now repeats such a commit, and only a refusal of the repetition becomes 503.
