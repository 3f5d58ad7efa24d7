# S160: a held backup committed its other files

**Found by.** An independent test of the fixes.

**Symptom.** A symlink from the backup, or a restored file that was edited before the start, replaced a colleague's revision.

**Cause.** The fix of S133 held only exact reverts of regular files.

**Fix.** Every edit that was made while sync was stopped is held with them.

**Test.** `TestEveryEditBesideASuspectedRevertIsHeld`.

**Cost.** A rejection also moves real edits of that period to `.tessera/rejected/`.
