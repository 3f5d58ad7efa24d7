# S203: a read while sync is stopped does not free a former path

**Found by.** An independent test of the fix for D51, which causes it.

**Symptom.** A user renames a file with an unread revision. While sync is stopped, the user reads it and creates a file at the old path. If sync starts within 10 minutes of the rename, that file is listed as a conflict. Nothing is lost or renamed.

**Cause.** The record of the former path now outlives a restart, and no event says whether the read or the creation came first.

**Why it stays open.** The other order is a stale save, which must be listed. Comparing the atime with the birth time of the new file could separate the two; that was not tried.

## Closed by [supersession marks](../supersession-marks.md)

A restart unpins every base, which frees the former path. If the renamed file is then deleted within 10 minutes, the new one gets a mark.
