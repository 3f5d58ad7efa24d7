# X565: A mapped file on overlayfs was still mixed, and sync took its write for damage (X566)

**Found by** an independent test of the fixes in the file commands.

**How it showed.** `import` and `put` stored parts of 6 to 9 versions. Sync made a conflict copy of an uncontested edit.

**Cause.** `cachestat` counts the pages of the overlay's own inode, which has none, so `MayBeCached` was false.

**Fix.** It is true on overlayfs. A file there that is open for writing or mapped is also read twice, because its upper directory may be on tmpfs.

**Test.** `TestWriteToDirtyMappedPageIsDetectedOnOverlay`.

**Cost.** Not measured.
