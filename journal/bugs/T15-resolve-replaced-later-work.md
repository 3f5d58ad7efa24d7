# T15: keeping the superseded version replaced later work

**Cause.** The check read each file's history for creations and updates by a third user. It missed the author's and the caller's later saves, and older files that were moved into the package.

| Option | Result |
|---|---|
| Count moves and all users in the history | The marked save is itself in the history, and a moved directory leaves no revision on its files |
| Put a new mark on what is replaced | Each resolution would open another conflict, and a deletion cannot carry a mark |
| **Compare with the document as of the commit that added the mark** | Chosen. A mark lists that commit as `mark_seq` |

The plan is refused if it would replace or remove an entry whose content that version lacks at the same path. A rename of the whole document, or a later deletion, does not prevent it.
The history is still read for the commits between the superseded version and the mark, in which another user can change a package during a slow save.

**Test.** `TestSupersessionMarks`, "no later change by any user is replaced" and "a change during a slow save is kept".
