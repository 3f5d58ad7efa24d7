# X523: Removing an ignore pattern uploaded deleted files

**Found by** an independent test of sync.

**How it showed.** Every device that still had the files uploaded them again.

**Cause.** That of X201: an ignored entry lost its base.

**Fix.** That of X201, in synced directories. A drive keeps no such bases, because its ignored stubs have rules of their own.

**Test.** `TestRemovedPatternUploadsNoDeletedFile`.

**Cost.** That of X201.
