# X160: a purge during a split corrupted a journal entry, and every metadata node crashed

**Found by** an independent test of the metadata core, with no fault. After a split beside purges, a journal read ended one node per attempt, and a further purge ended all five, again at each restart.

**Cause.** A value above 1 MiB is copied in parts, each from its own snapshot. That is safe only if a later change of the key is copied again. `copyChangedPairs` marked a key as copied when it added the last part, and skipped the later change in the same chunk. The child stored the mixture under a valid checksum, and `decodeRecord` panicked on it.

**Fix.** There are three parts.

1. A chunk copies each key at the *last* of its changes that it covers, so no change is skipped because of an earlier one. Only the sender changes, so this acts as soon as the parent's leader is upgraded.
2. From cluster version 5 the child sums the checksums of the pairs that it imports. The parent computes the same sum from its frozen copy, and prunes only if they are equal.
3. A value that does not decode ends its query or command with `internal`, and raises an alarm. The erasure of a purge passes over it, because a refusal would stop every purge of the shard. `fsck` checks revisions, entries and page lists.

| Option for the copy | Why not |
|---|---|
| Only stop marking a continued value | Correct, but an entry that 4,096 purges rewrote would be copied up to 4,096 times |
| A checksum of the whole value in the position | A new field of a Raft command, so it would wait for the finalization |
| Keep the value in the driver's memory | A deposed driver and its successor can reach the same offset with different versions |
| Compare the two states before the activation | The pause would grow with the range |

A command still panics on an undecodable value without a checksum. Only one replica may have that damage, and a refusal would make it diverge.
`fsck` finds a mixture that decodes by comparing its names with the nodes. This fix did not rebuild a damaged entry; [X603](X603-damaged-entry-stops-devices.md) does.

**Tests.** `TestChildEqualsItsParentAlthoughDividedValuesChangeBetweenChunks`, `TestParentKeepsItsCopyIfTheChildImportedAnother`, `TestDamagedJournalEntryFailsNoRequest` and `TestCheckFindsEveryShiftedJournalEntry`.
The first one passed on the old code with chunks of 1 KiB, probably because the last part of a value left no room to reach the later change. It fails with chunks of 8 KiB.

**Cost.** The parent scans the range once more before it prunes, the child reads each key that the change log replaces, and `fsck` scans the revisions and the journal. None of this was measured.
