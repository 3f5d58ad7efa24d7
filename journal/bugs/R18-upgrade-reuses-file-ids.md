# R18: R4 remained in a cluster that version 0.1.0 had restored

Found by an independent test of the recovery fixes. After the upgrade, 45 of 105 links to lost files served a file that was saved later.

**Cause.** A shard gets its file ID floor and GC fence with its history ID. An upgraded shard already had the current ID, so it got neither.

**Fix.** In entries of version 3, the record of a later history without a floor is void. The leader writes it again, and the shard accepts no save until then. This also covers a forced recovery by 0.1.0.

**Test.** `TestLaterHistoryWithoutAFileIDFloorMustBeRecordedAgain`.

**Cost.** Such a shard needs the control group once after the upgrade. IDs that 0.1.0 had already reused stay reused; the changelog says how to find their links.
