# M10: a slow watcher never passed a large entry

**Found by.** An independent test of the metadata path.

**Symptom.** At 20 KiB/s the stream was closed after 2 minutes, within an entry of 8 MB.

**Cause.** One deadline covered the whole write.

**Fix.** Entries are [sent in parts](M7-watchers-copy-large-entries.md), and the deadline runs from the last byte that the socket accepted or the peer
acknowledged.

**Tests.** `TestBlockedWriteTimesOutOnlyWithoutAcknowledgements` and `TestLargeEntryIsSentInBoundedWritesThatNothingInterrupts`.

**Cost.** None.
