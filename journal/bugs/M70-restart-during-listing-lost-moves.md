# M70: a restart during the listing after a restore brought back old paths

**Found by** a review of the fix for [S52](S52-resubmission-after-a-restore.md), and confirmed in the simulation.

**Symptom.** Sync noticed a new history, lost its connection, and was restarted. Every file that had moved since the backup then had both paths.

**Cause.** The state was saved without the former file IDs, and their locations were only in memory.

**Fix.** They are stored under the key `o` of the sync state (version 4) until the listing is saved. A node ID that a new entry has reused is skipped.

**Test.** `TestMovesSurviveARestartDuringTheListingAfterAServerRestore`.

**Rejected.** Saving nothing until the listing ends needs no new key, but loses the read bases that are recorded meanwhile.

**Cost.** One small record per entry, once per restore.
