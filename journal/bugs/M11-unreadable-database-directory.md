# M11: a voter whose database directory is unreadable never rejoins

Found by an independent test of the metadata service, with EIO from `getdents64`. The node retried for ever.

**Cause.** Only errors of `read` led to a quarantine. **Fix.** Those of `open`, `stat` and `readdirent` do too. The data directory itself is never moved.
The first attempt moved the whole database aside for an unreadable archive directory; now only that directory moves.

**Test.** `TestEveryKindOfReadErrorSelectsItsFileForQuarantine`. **Cost.** None.
