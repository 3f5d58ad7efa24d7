# S72: a remote deletion destroyed `._*` files

**Found by.** An independent test of durability on the devices.

**Symptom.** Fonts whose data was in AppleDouble files were empty after an undelete.

**Cause.** `._*` counted as metadata that a file manager creates again.

**Fix.** They stay ignored, and are kept like any ignored file, in sync and in the mount.

**Test.** `TestRemoteDeletionOfADirectoryKeepsItsResourceForks`.

**Cost.** Such a directory stays, and is listed as blocked, until the user removes it.
