# A refused commit raised the alarm for a collected block

**Found by** the project's own records.

**Symptom.** A delayed read restored a trashed block, and the alert told the operator to suspend GC.

**Cause.** A pin that copies a block read it like a download, although such a block may have no reference yet.

**Fix.** That read has its own method, which neither restores the block nor counts.

**Tests.** `TestPinThatCopiesFromTheTrashRaisesNoAlarm`.
