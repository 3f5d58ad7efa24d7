# S202: other opens hid a stale save through GIO

**Found by.** An independent test of the fix for S190.

**Symptom.** While another program read other files, 12 and 13 of 20 stale saves still replaced a revision.

**Cause.** That fix took the last opened file for the one that GIO replaces.

**Fix.** It is the next file of that directory whose writable descriptor is closed unused.

**Test.** `TestOpenOfTheFileThatGIOReplacesIsNoRead`, with an unrelated file in between.

**Cost.** A list of the saves that are between those two system calls.
