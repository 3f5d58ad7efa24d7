# Three more absences that were no deletion

| Case | Option | Decision |
|---|---|---|
| A move into a directory that cannot be listed | Hold every deletion while any directory is unreadable | Rejected: `lost+found` would hold them for ever |
| | Hold if the directory can be searched, or its ctime is later than the last scan that found everything | Chosen. Nothing passes through a directory without search permission, and both a move into it and a `chmod` set its ctime |
| Another volume with the same root inode | Compare `f_fsid` | Rejected: copies of an image share it, and some filesystems derive it from the device number |
| | Write a marker to the volume | Rejected: a camera card may be read-only, and an import changes nothing |
| | After each start or new mount, look for half of the synced files, by stamp or by inode and name | Chosen. Deleting most files of a nested volume while sync is stopped now needs a confirmation |
| A bind mount that the first release did not record | Hold every replaced directory | Rejected: a restore from a backup replaces them all |
| | Until one scan has found everything, hold a directory whose successor has none of its entries | Chosen |

The tests drop every capability with `setpriv` when they run as root, so the kernel checks permissions as for any user.
