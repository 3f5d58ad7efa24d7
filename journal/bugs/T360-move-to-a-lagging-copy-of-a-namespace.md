# T360 to T367: a move to a lagging or restarted copy of a namespace deletes the file

**Found by** an independent test of the fix for [T246](T246-move-between-two-copies-of-a-namespace.md), with 14 kinds of move under 6 conditions of the two clients.

**Symptom.** `mv ~/Films/a.mov ~/Tessera/films/a.mov` succeeded, and the file then disappeared from both copies. It stayed in the history.

| ID | Condition | Cause |
|---|---|---|
| T360 | The destination was offline or suspended, and had not received the moved version | A new entry was never flagged as overwritten. An edited one lost the flag when the engine found that it equals the server's version. An engine that did not know the file ID answered that the file was not overwritten |
| T361 | The destination restarted before the source asked it | Loading a node changed its synced entry from none, which cleared the flag |
| T362 | The program did not preserve the mtime, as with `cp` and `rm` | The commit of the new mtime cleared the flag |
| T365 | The source was started with `--confirm`, as after many moved files were held as a mass deletion | That flag skipped the search. It now only overrides the wait for a destination |
| T366 | The source was offline, and the moved file had an unsent save | The destination committed the save, which cleared its flag, and the source took that revision for its base before it deleted the file. A source whose own flag is still set now also accepts the answer `committed` |
| T367 | The destination did not answer the first search | An unrelated entry that matched held the deletion, and its commit released it without another search. The source now searches again. Why the entry matched was not determined |

**Fix.** The flag no longer follows the synced entry. The scanner sets it for every entry that an application writes, and only a commit of new bytes or an installation clears it.
An engine answers `not_received` for a file that it has not installed. The source then asks the server which file is at the candidate's path, and cancels the deletion if that is the deleted file and has the same size.

**Test.** `TestDrive/MovesToLaggingCopy`, and `TestDrive/MovesBetweenCopies` for T362, and `TestDrive/MoveOfUnsentSave` for T366. T367 has no test.
T366 and T367 came from runs of 40 random moves with outages and kills. Ten runs lost 11 files before both fixes, 5 with that of T367 alone, and none with both.

**Cost.** A file that sync found on disk and did not have to upload, as in a directory that was copied from another disk, counts as overwritten, and so does one that got only a new mtime. If its ctime is later than the other copy's last full scan, its first deletion there is canceled.

**Open.** In two cases the disks see the same operations as for an intended deletion. The files stay in the history.

| ID | Command | Why it is not recognized |
|---|---|---|
| T363 | `mv A/day1 B/day1`, where `B/day1` exists | `mv` copies to `B/day1/day1`. Those files reach A before `mv` removes `A/day1` with everything in it. Canceling the deletion of every file that the other copy has created would also bring back files that a user deletes on purpose |
| T364 | `rsync --remove-source-files A/ B/` | rsync skips a file with the same size and mtime, so nothing is written in B |
