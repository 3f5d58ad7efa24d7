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

**Tests.** `TestCherokeeNamesAreUniqueInAnyCase`, `TestCherokeePairOfVersion2StaysUsable`, and those of M19 and M21.

**Cost.** A path must still have the stored case of its Cherokee letters. A name in mixed case that an earlier version stored is not indexed until it moves, so it can still get a
second spelling; `test/repro/metadata/M17-mixed-case-name-of-the-release` shows that. Finding it needs the scan that failed, or a migration that reads every stored link. An earlier sync client keeps a colliding name `pending` until it is renamed or the client is upgraded. Of a deleted pair, only one can be undeleted under its name.
