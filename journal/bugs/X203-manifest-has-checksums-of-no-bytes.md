# X203: A manifest had the checksum of no bytes

**Found by** an independent test of import.

**How it showed.** After one transient error in a batch, 20 of 60 lines were wrong.

**Cause.** The cancellation of the batch ended the other checksums early, and the retry reused them.

**Fix.** A member gets its checksum only after a whole read without an error.

**Test.** `TestImportStoresWhatItReports`.

**Cost.** None.
