# D47: a stale save that kept size and mtime was taken for no write

**Found by.** An independent test of the sync client.

**Symptom.** Reading it back then made the colleague's revision its base.

**Cause.** A write event counted only if the metadata had changed.

**Fix.** A modification in place always counts, until the hash shows the same bytes.

**Test.** `TestStaleSaveThatKeepsItsMetadataAndIsReadBackIsAConflict`.

**Cost.** None known.
