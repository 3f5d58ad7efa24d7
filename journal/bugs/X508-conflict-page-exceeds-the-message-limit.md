# X508: a page of conflicts exceeded the message limit

**Found by** an independent test of the metadata service.

**Symptom.** With 10,000 conflicts of symlinks whose paths and targets have almost 4 kB, `tessera conflicts` always failed with `invalid_request`.

**Cause.** Only the number of items bounded a page, and each conflict has two entries. The answer had 157 MB, and a message holds 128 MiB.

**Fix.** The budget of [X167](X167-conflict-pages-have-no-budget.md) also ends a page at 16 MiB.

**Test.** `TestPageOfConflictsIsBoundedInBytes` in `internal/metadata/journal`, and the script X508.

**Cost.** More pages for such a list.
