# T302: after a restore, a drive renames entries in a directory that it first listed after the backup

Open. It is what remains of [T301](T301-restore-with-a-name-reused-twice.md). If an entry left its name before the device listed that directory, the device has no record of the departure. After a restore it takes the backup's entry for a new one. A deleted entry then returns, and a current entry of the same name gets a conflict name. A device with `--only` does the same.

The device cannot hold that deletion instead, because the lost commit may have been a move into a directory that it has not listed. A fix would make only the colliding entry wait until another device has resubmitted the departure, or a user has decided.

`test/repro/run T302` shows it, and so does `-restore metadata -drives 1 -syncs 2 -duration 50s` in `test/independent`, for some seeds. The restore profiles therefore have no drive.

## Fixed for a displaced file

If another entry had a file's name later in the former history, that file has left it. The rewind now holds its deletion, as a device that lists everything does, so the successor waits instead of getting a conflict name. If the lost commit was a move, its resubmission wins over the held deletion.
`TestRestoreRenamesNoSuccessorOfAFileThatALazyDeviceNeverSaw` covers both.

Since [X823](X823-confirmed-deletion-overwrites-a-moved-file.md) the rule applies only if the successor is a directory.

The same rule is unsafe for a displaced directory. Its children would be held too, a resubmitted move of the directory would not release them, and a confirmation would delete them at the destination. The variant `directory` of the script still fails.
