# X163: ending the marks of a deleted directory stalled its shard

**Found by** an independent test of the metadata service.

**Symptom.** `tessera resolve DIR --keep current` on 4,096 marks delayed the saves of another namespace by 12 to 24 s.

**Cause.** Each operation decoded and hashed the whole journal entry that had deleted the directory, for its user, device and time. That counted as one lookup, so `maxCommitLookups` did not bound it.

**Fix.** `getEntryHeader` decodes only the fields before the changes, and a command or query reads each large entry once. A hit in that cache still counts one lookup, so the counts of earlier versions are unchanged.
From cluster version 5, every stored value also costs one lookup for each 2 KiB, which bounds a commit that reads many different large values.
Storing the header under a key of its own would have cost a write in every commit, and would not have helped existing entries.

**Test.** `TestMarksOfADeletedDirectoryDoNotDecodeTheChangesOfItsDeletion` and `TestLargeEntryIsChargedOnceAndOnlyFromVersion5` in `internal/metadata/journal`, and the script X163.

**Cost.** A changed apply rule in version 5: a commit that reads more than 1 GiB of records must be split. Speed was not measured.
