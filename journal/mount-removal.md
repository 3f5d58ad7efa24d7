# Removing the mount (D1 to D13, D16)

**Found by** an independent test that looked only for destroyed data, within half an hour. Each find repeated three times of three, and passed without its trigger.

| ID | Trigger | Result | Cause |
|---|---|---|---|
| D1 | A second process reads an open SQLite database after a colleague's commit | A committed row is in no revision | The database got a new inode and its log did not, so POSIX locks no longer excluded each other |
| D2 | A stale save through a backup name, or a deletion and a later creation | A colleague's revision is replaced without a conflict | The base was not checked once the temporary file had been committed |
| D3 | A stale save of a whole package | The same | Deletions and directory renames had no base |
| D4 | An open without a read before a stale save | The same | An open counted as a read |
| D5 | Another process reads the file before a stale save | The same | Bases per process were evicted, or keyed by file ID |
| D6 | The mount stops while a file is open | The file is erased, although `write` and `close` succeeded | A stop captured only closed files |
| D7 | A conflict copy has an ignored name | It is never committed, and status is `synced` | Ignore rules applied to conflict copies |
| D8 | The directory of an ignored file is deleted while the mount is stopped | The only copy is unreachable | The mount caught up before it had loaded its rules |
| D9 | A colleague puts another file at the path before a stale save | That file is replaced without a conflict | Bases were found by file ID |
| D10 | A write of unchanged bytes precedes a stale save | A colleague's revision is replaced without a conflict | The base was checked once for each descriptor |
| D11 | The cluster is restored while an edit is unsent | The edit is unreadable | It was stored as extents over blocks that the restore had dropped |
| D12 | An edited directory moves into a package that conflicts | The conflict copy is renamed endlessly and never committed | Renaming the copy did not free the occupied name |
| D13 | The cluster is restored before a stale save | A colleague's revision is replaced without a conflict | A new history erased the bases |
| D16 | One damaged byte in the mount's log | 32 of 40 fsynced, unsent files are erased | Damage passed for a torn tail, and unlisted drafts were deleted |

## Options

- **Fix each.** The 14 bugs have nearly as many causes. The mount had its own implementation of bases, packages, ignore rules and restores, so it would also have needed each repair of sync a second time. Not attempted.
- **Remove it.** Chosen. The mount was never released, so no user has data in one, and 596f63c keeps the promises that it broke.

## Cost

Until the [second drive](drive.md), nothing fetched files on demand, and a project that was larger than a disk needed `sync NAMESPACE:PATH`, `--only` or `--exclude`.
The code, its tests and its page are in 8ab93c0; [mount.md](mount.md), [mount-groups.md](mount-groups.md) and [mount-speed.md](mount-speed.md) describe its design.

`test/independent` ran two sync clients and a mount. It now runs three sync clients, and has lost the exemptions for a stopped mount and the check of a mount's delay.
