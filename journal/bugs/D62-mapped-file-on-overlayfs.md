# D62: a mapped file on overlayfs was replaced

**Found by.** An independent test of data loss on the devices.

**Symptom.** A process mapped a file and closed its descriptor. A colleague's revision replaced the file, and a later write through the mapping was lost.

**Cause.** The mapping holds only the upper file, so overlayfs grants the lease that tests for usage.

**Fix.** After a granted lease on overlayfs, the check before a replacement, move or removal searches `/proc/PID/maps` for a shared mapping. An index by file name selects the processes, which are then read again.

**Test.** `TestMappingWithoutADescriptorIsDetectedOnOverlayfs`.

**Rejected.** Reading every process for each file would slow large downloads. Uploads keep their rule, because they already find mapped writes there.

**Cost.** Up to a tenth of a core while files are replaced on overlayfs. A mapping that is newer than the index (at least 100 ms), or whose process is not visible, is still missed (J3).
