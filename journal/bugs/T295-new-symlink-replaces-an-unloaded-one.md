# T295: a new symlink replaced one that the drive had removed

**Found by.** New seeds of the sync simulation (8100899, with drives).

**Symptom.** A drive removed a colleague's symlink from its disk, and crashed before it saved that. A new symlink at that path was committed as an edit, and the colleague's was only in the history.

**Cause.** Only stubs needed a record to count as replaced by an application.

**Fix.** A synced symlink needs one too, and otherwise becomes a conflict copy.

**Test.** `TestSymlinkThatIsReplacedWithoutARecordIsNoEdit`.
