# X530: a stale save was silent after another project had taken the name

**Found by** an independent test of this round.

**Symptom.** An application loaded `films/cut.txt`, the name `films` passed to a new project, and the save replaced a colleague's edit there with no conflict or mark.

**Cause.** Each engine knows only the earlier versions of its own namespace.

**Fix.** The drive stores which namespaces each name has led to. The first save over another device's revision gets a mark if one of those namespaces has that path on this disk.

**Test.** `TestMovesBetweenProjects/ReusedProjectName` in `test/drive`, and the script X530.

**Cost.** That first save gets a mark even if it is not stale.
