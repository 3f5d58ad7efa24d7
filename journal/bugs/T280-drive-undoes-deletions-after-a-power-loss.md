# T280: a drive undid deletions after a power loss

**Found by** the sync simulation with stubs, on a new seed.

**Symptom.** The drive reported a restored backup, and downloaded the files that its user had just deleted. No content was lost.

**Cause.** A power loss dropped the alias of a hydrated or evicted file. It was the only file left, so the first scan found only new inodes, which is the evidence for a copied backup.

**Fix.** On a drive, the restore check acts only if a file is older than its base. An absence without a record is undone in any case.

**Test.** `TestPowerLossAtAnyMomentOfAStorageChangeUndoesNoDeletion` in `test/syncsim`.
