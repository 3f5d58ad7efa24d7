# A8: another user could make a namespace name ambiguous

**Found by.** A review of release 596f63c.

**Symptom.** Sharing a namespace of the same name broke the owner's commands.

**Fix.** Made earlier: only a user's own acts decide ([namespace-names.md](../namespace-names.md)), and user names must differ visibly.

**Tests.** `TestAnotherUserCannotChangeWhatANamespaceNameMeans` and `TestAccounts`.
