# D42: a stale save that was renamed at once deleted the unread revision

**Found by.** An independent test of the sync client.

**Symptom.** One scan saw a deletion and an unrelated new file.

**Cause.** The write event at the old name was not consulted.

**Fix.** An unread document that was written before it vanished is downloaded again, so both versions stay.

**Test.** `TestSaveThatRemovesAnUnreadRevisionIsAConflictUnlessReloaded`.

**Rejected or failed.** The first version also brought back the log that a checkpoint had deleted, in 2 of 500 seeds; see `TestCheckpointDeletesALogThatWasWrittenUnread`.

**Cost.** None known.
