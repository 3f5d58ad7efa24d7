# S140: keeping a fragment of a package deletes its other members

**Found by.** A lead, followed up in nine simulated conflicts of packages and then on the real programs.

**Symptom.** A colleague renames a package. A program creates the old path again and writes one member there, which is listed as a conflict. `resolve --keep copy` replaces the whole package with it. The other members stay in the history.

**Cause.** The save at the old path counts as a whole version.

**Fix.** None. A whole save that drops a member, and a new document of that name, leave the same state.
Adding the missing members would mix two documents in those cases. Not listing the save would leave a silent fork.

**Test.** `S140-keep-copy-of-package-fragment-deletes-members`, as an expected failure.
