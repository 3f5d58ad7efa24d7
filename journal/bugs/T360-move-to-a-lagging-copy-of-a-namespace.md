# T360, T361: a move to a lagging or restarted copy of a namespace deletes the file

**Found by** an independent test of the fix for [T246](T246-move-between-two-copies-of-a-namespace.md), with 14 kinds of move under 6 conditions of the two clients.

**Symptom.** `mv ~/Films/a.mov ~/Tessera/films/a.mov` succeeded, and the file then disappeared from both copies. It stayed in the history.

| ID | Condition | Cause |
|---|---|---|
| T360 | The destination was offline or suspended, and had not received the moved version | A new entry was never flagged as overwritten. An edited one lost the flag when the engine found that it equals the server's version. An engine that did not know the file ID answered that the file was not overwritten |
| T361 | The destination restarted before the source asked it | Loading a node changed its synced entry from none, which cleared the flag |

**Fix.** The flag no longer follows the synced entry. The scanner sets it for every entry that an application writes, and only a commit of its content or an installation clears it.
An engine answers `not_received` for a file that it has not installed. The source then asks the server which file is at the candidate's path, and cancels the deletion if that is the deleted file and has the same size.

**Test.** `TestDrive/MovesToLaggingCopy`.

**Cost.** A file that sync found on disk and did not have to upload, as in a directory that was copied from another disk, counts as overwritten. If its ctime is later than the other copy's last full scan, its first deletion there is canceled.
