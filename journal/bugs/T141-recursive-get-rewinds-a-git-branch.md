# T141: a repeated `get -r` added members to a locally edited package

**Cause.** It decided on each file alone, as in T140. After a local commit and `git gc`, the loose ref was absent, so it was downloaded again, and the branch lost the local commit.

**Fix.** Before it enters an existing package, `get -r` requires each local file in it to equal the snapshot's. A partial download passes, and so resumes. Otherwise the whole package fails. The comparison runs in the listing's goroutine, one file at a time, so that no batch has written to the package yet.

**Test.** `TestRecursiveGetAddsNothingToAnotherVersionOfAPackage`.
