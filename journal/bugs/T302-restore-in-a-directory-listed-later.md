# T302: after a restore, a drive renames entries in a directory that it first listed after the backup

Open. It is what remains of [T301](T301-restore-with-a-name-reused-twice.md). If an entry left its name before the device listed that directory, the device has no record of the departure. After a restore it takes the backup's entry for a new one. A deleted entry then returns, and a current entry of the same name gets a conflict name. A device with `--only` does the same.

The device cannot hold that deletion instead, because the lost commit may have been a move into a directory that it has not listed. A fix would make only the colliding entry wait until another device has resubmitted the departure, or a user has decided.

`test/repro/run T302` shows it, and so does `-restore metadata -drives 1 -syncs 2 -duration 50s` in `test/independent`, for some seeds. The restore profiles therefore have no drive.
