# S31: deleting an open package left a fragment

**Found by.** An independent test of the sync client.

**Symptom.** The unopened members were removed under the editor, and its save committed a package of one file.

**Cause.** A remote deletion was planned file by file.

**Fix.** It is one action, which waits until no member is in use, and removes the package in one step unless ignored files must stay.

**Test.** `TestRemoteDeletionLeavesAnOpenPackageWhole`.

**Cost.** None known.
