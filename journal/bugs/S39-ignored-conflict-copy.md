# S39: an ignored conflict copy was never committed

**Found by.** An independent test of the sync client.

**Symptom.** Under an allowlist, the losing edit stayed on one disk, and status said `synced`.

**Cause.** The rules were applied to the conflict name.

**Fix.** Patterns and `--only` see a conflict copy under the name of its original. Ignored files in the copy of a package therefore stay ignored.

**Test.** `TestConflictCopyOfAnAllowedFileIsCommitted`.

**Cost.** A pattern such as `*conflict*` no longer matches conflict copies.
