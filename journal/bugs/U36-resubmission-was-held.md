# U36: the resubmission after a restore was held as a mass rewrite

**Found by.** An independent test of the operator's tools.

**Symptom.** An idle device had 80 saves that a restored cluster lacked. It resubmitted none, and offered to undo them.

**Cause.** The guard counted every file that differed from its new base.

**Fix.** A file does not count while it has exactly the content and mtime that it had last synced in the former history.

**Test.** `TestOnlyUncommittedRewritesAreHeldAfterAServerRestore`, which also requires a hold for rewrites during the outage.

**Rejected or failed.** Marking the files as confirmed when their bases are found would not survive a restart, and would cover later rewrites.

**Cost.** A mass rewrite that the former history had accepted returns without another confirmation.
