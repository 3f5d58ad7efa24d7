# M17: Cherokee names that differ by case coexist (open)

**Found by.** An independent test of the metadata path.

**Symptom.** Both spellings of one name can be created in one directory.

**Cause.** `cases.Fold` of `golang.org/x/text` exchanges the two cases of these letters, and stored keys depend on that.

**Failed attempt.** Lookups also considered the other stored spellings, which they found by a scan for each letter. That caused
[M19](M19-cherokee-collision-never-syncs.md) and [M21](M21-cherokee-lookups-stall-shard.md), and let a repeated `rm` of one name of an existing pair delete the
other. It was worse than the bug, and was undone.

**What a fix needs.** A corrected `api.FoldName` on servers and devices alike, and a migration of the stored links that renames one of each existing pair.
