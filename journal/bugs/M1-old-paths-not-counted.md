# M1: one commit crashed every metadata node

**Found by.** An independent test of the metadata path.

**Symptom.** A commit of 300 KB that moved 4,096 files out of a very long path made all three metadata nodes run out of memory, and again after each of three
restarts. With shorter paths it was acknowledged, but its entry of 148 MB could never be read.

**Cause.** `moveEntry` set the old path after the change had been counted against the 8 MiB limit, and directory moves could lengthen paths without limit (J21).

**Fix.** Old paths count, and [moves respect the path limits](J21-move-beyond-path-limits.md). A refusal for a limit of the whole commit no longer has an
`operation_index`, because the sync client splits only such commits. A read of an entry above 32 MiB that version 1 stored omits the old paths that exceed the
path limit.

**Tests.** `TestOldPathsCountAgainstTheSizeOfACommit` and `TestOversizedEntryOfVersion1IsReadable`.

**Cost.** An apply rule of version 2.

## A log that already holds the entry

**Symptom.** Version 1 entries replay as they did, so the upgraded nodes ran out of memory too.

**Fix.** Once the old paths of a version 1 commit exceed 128 MiB, its replay drops those that a read would omit. Its verdict and every answer are unchanged.

**Test.** `TestReplayOfVersion1StoresNoOversizedOldPaths`.

**Cost.** If version 1 had the memory to apply that entry on only some replicas, their stored entries differ. The comparison of replicas then replaces the minority.
