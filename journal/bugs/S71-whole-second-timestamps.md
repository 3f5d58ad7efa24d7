# S71: an edit in the second of a transfer was lost

**Found by.** An independent test of durability on the devices.

**Symptom.** On a volume with whole seconds, a header that was rewritten just after a transfer kept the fingerprint.

**Cause.** An installed file was trusted at once. A first hash attempt on an open file cut the 2 s wait to 100 ms. The unreleased code already passed the reproduction through close events, which polling lacks.

**Fix.** A download whose mtime is within 2 s of its whole-second ctime is hashed again. Only the error that accounts for the granularity starts the settle timer.

**Test.** `TestEditInTheSecondOfATransferIsUploaded`.

**Cost.** Such downloads are read once more; on a volume that reports the mtime as the ctime, all are.
