# S65: a file under a write lease was replaced

**Found by.** An independent test of durability on the devices.

**Symptom.** A file that Samba had open was unlinked, and its edit destroyed.

**Cause.** `IsOpen` took every failure of its own `open` for "unused". EWOULDBLOCK proves the opposite.

**Fix.** Every error other than absence and missing permission counts as in use.

**Test.** `TestFileUnderAWriteLeaseIsOpen`.

**Cost.** None known.
