# U12: `tessera audit` repeated events once the log had dropped some

**Found by.** An independent test of the operator's commands.

**Cause.** It derived the start of the next page from the number of events received.

**Fix.** It continues after the last seq.

**Test.** `TestAuditExportOfATrimmedLogRepeatsNoEvent`.

**Cost.** None.
