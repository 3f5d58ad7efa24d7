# M13: a commit that put a file and copied it was refused

**Found by.** An independent test of the block path.

**Symptom.** 57 of 60 such commits got `missing_blocks`.

**Cause.** The source's pins started before the attached blocks were written.

**Fix.** Made earlier, as a side effect: `runAttempt` pins once more if a source's blocks are missing, and the write has finished by then. In the original
reproduction 0 of 20 commits are refused.

**Tests.** `TestCommitCopiesAFileWhoseBlocksItCarries`, which fails on release 596f63c.
