# D50: a concurrent deletion emptied a moved directory

**Found by.** An independent test of data loss on the devices.

**Symptom.** One user moved `wip/job` away while another deleted `wip`. The directory survived without its files.

**Cause.** Only the directory counted as moved, so its entries counted as unchanged and were deleted.

**Fix.** A move cancels the deletion of the whole subtree, on whichever side the move is. Entries of a moved directory wait for that decision.

**Test.** `TestMovedDirectorySurvivesAConcurrentDeletionWithItsFiles`.

**Cost.** A file that was deleted by itself, before its directory and unseen by the mover, also returns.
