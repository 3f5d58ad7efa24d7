# X564: a volume that was unmounted while a backup started got a new repository beneath it

- **Found by** an independent test of the fixes of [X260](X260-backup-to-a-detached-volume.md) and [X310](X310-backup-beneath-an-unmounted-volume.md).
- **How it showed.** The volume was unmounted while the run waited for a paused gateway. The run created a repository and exited with 0.
- **Cause.** The mount was checked once, seconds before the store opened its directory.
- **Fix.** The check is repeated after the store has opened the directory, and before it creates a repository.
- **Tests.** `TestLocationIsCheckedAgainJustBeforeARepositoryIsCreated`, and the script X564.
- **Cost.** None.
