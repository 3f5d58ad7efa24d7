# Two copies of a project on one computer

**Problem.** `rsync --remove-source-files` from one copy to the other writes nothing, because the files are equal, and then deletes its source. The disks are the same as after `rm`: the script T364 and the control of T420 differ only in what the user meant.
No observation decides between them, so the client must ask, or the second copy must not exist. The options below were compared by reasoning about the manual's jobs. Only the first and the last were built.

| Option | Result |
|---|---|
| Guess from ctimes and the other engine's flag, as 7b4767fc does | It deletes moved files (T363, T364), undoes deletions (T420, T421), and waits for a suspended client (T422) |
| Refuse a second copy, and pause an existing one | It ends documented jobs, such as `sync --once` to a disk for a handover, or a synced subdirectory beside the drive. A forgotten copy would stop all saves, not only deletions |
| The drive omits or links every project that has a synced directory | A directory that was abandoned a year ago would silently replace the live project, and a synced subdirectory would hide all the rest |
| The drive links a project only while its client runs | One path would alternate between two engines. Neither would know what an application had loaded from the other, so stale saves would be silent |
| Link where that is safe, and otherwise ask | Chosen |

**Decision.** The drive links a project that it has never opened to a whole synced directory whose client is running, and keeps that link. No application has then loaded anything from the drive's own engine.
With any other second copy of the same user, the deletion of a file that the other copy has is blocked until the user confirms or restores it. That needs only a listing of the other directory, so its client may be stopped, suspended or crashed.
Lock files, database logs and the deletions within a save are exempt, because applications make them all the time. A rename onto the counterpart is certain, because the inode is there, and is undone without a question.

**Two users.** The demo runs two users on one computer, and their deletions must reach each other. Their copies count as those of two computers, apart from the rename.
So a copy and a deletion between them, as by `mv` across volumes, deletes the file, which the guess used to prevent. It stays in the history.

**Removed.** The request `find_overwrites`, the flag `Overwritten`, whose bit stays reserved, and the times of canceled deletions.

**Wrong guesses.** An independent test found three regressions in the first version. The link ended by itself when its directory was absent or partly selected, which hid unsent saves (X581) and made stale saves silent (X580), so now only the user ends it.
Equal sizes and mtimes made files of disjoint subdirectories count as counterparts (X582), so that evidence now applies only to directories that sync the same entries.

**Checks that the change had weakened.** An independent review named three. `testMoveOfUnsentSave` again requires `synced`. The scenarios of T246, T360 and T361 with renames, a restart of the destination and an unchanged seq are back, as `testRenamesBetweenCopies` and `testMovesToRestartedCopy`.
T420 for one user again requires that `chown` does not bring the file back, and allows no further wait. It cannot require the deletion without a confirmation, because its control has the disks of T364.
