# S70: recovery unlinked a file that was open for writing

**Found by.** An independent test of durability on the devices.

**Symptom.** After a crash just past the exchange, the next start removed the displaced file, and its application wrote to an unlinked inode.

**Cause.** Recovery compared only sizes and mtimes.

**Fix.** It also checks for writers, and keeps such an entry.

**Test.** `TestRecoveryKeepsAFileThatIsOpenForWriting`.

**Cost.** None known.
