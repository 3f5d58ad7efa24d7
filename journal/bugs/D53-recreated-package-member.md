# D53: a recreated package member replaced an unread revision

**Found by.** An independent test of data loss on the devices.

**Symptom.** A member was deleted, and written 6 s later. The colleague's edit was only in the history, with no conflict.

**Cause.** The record of unread deletions asked for the base of the member, but only its package has one.

**Fix.** The base of the package applies. The new member is listed as a conflict, unless the package was read meanwhile.

**Test.** `TestRecreatedMemberOfAnUnreadPackageIsAConflict`.

**Cost.** None known.
