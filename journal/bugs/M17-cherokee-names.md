# M17: Cherokee names that differ by case coexisted

**Found by.** An independent test of the metadata path.

**Symptom.** Both spellings of one name can be created in one directory.

**Cause.** `cases.Fold` of `golang.org/x/text` exchanges the two cases of these letters, and stored keys depend on that.

**Failed attempt.** Lookups also considered the other stored spellings, which they found by a scan for each letter. That caused
[M19](M19-cherokee-collision-never-syncs.md) and [M21](M21-cherokee-lookups-stall-shard.md), and let a repeated `rm` of one name of an existing pair delete the
other. It was worse than the bug, and was undone.

**Fix.** Keys and lookups stay as they are. A new index (`Y`, version 3) refuses a second case of a name with at most four lookups and no scan, and the sync client sees the same
collision, so it makes a conflict name. An existing pair keeps syncing.

**Rejected.** Correcting `api.FoldName`, which needs a migration of every stored link and a rename of one of each pair.

**Names of earlier versions.** That index lacked a name in mixed case from version 1 or 2, so the name could still get a second spelling. It also held only one name of a pair.
The migration to version 4 (`journal/migration.go`, shared with [J16](J16-replica-wrong-under-valid-checksums.md)) visits every current and old link, and lists the spellings of each Cherokee name under the key `y`.
The list is linked through its keys: a scan would step over tombstones, and one value with all spellings would make the migration quadratic. Only the migration adds to it, so no user can lengthen it afterwards.
The guesses of an all-capital and an all-small spelling now run only in entries from before the end of the migration, which must apply as they did.

**Undeletion.** A plan restored both names of a deleted pair, or a name whose other case had been created since, and its commit was refused as a whole. The planner now reads both indexes.
The entry with the lowest file ID keeps the name, and each other one returns as a copy with its file ID in the name. Omitting it would leave a file behind, and merging two directories could hide one.

**Tests.** `TestCherokeeNamesAreUniqueInAnyCase`, `TestCherokeePairOfVersion2StaysUsable`, `TestEarlierCherokeeNamesGetNoOtherSpelling`, `TestUndeletionReturnsEverySpellingOfACherokeeName`, and those of M19 and M21.

**Cost.** A path must still have the stored case of its Cherokee letters. An earlier sync client keeps a colliding name `pending` until it is renamed or the client is upgraded.
