# D67: an edit of an unchanged member counted as synced

**Found by.** An independent test of data loss on the devices.

**Symptom.** With `--poll`, an edit that kept size and mtime hit a member during the assembly of its package. A colleague's next save destroyed it.

**Cause.** The client's own link had overwritten the ctime.

**Fix.** The write watch of [D58](D58-edit-with-a-preserved-mtime.md), which does not depend on `--poll`. Its costs and limits apply.

**Test.** The cases with `p/media/clip` in `TestEditThatKeepsSizeAndMtimeIsNeitherDestroyedNorHidden`, and the script.
