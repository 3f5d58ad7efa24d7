# X589: a stale save was silent after the name of a linked project was reused

**Found by** an independent test of the fix of T363.

**How it showed.** An application loaded a file through a symlink of the drive, another project took the name, and the save replaced a colleague's edit there with no mark.

**Cause.** The fix of X530 looked for the former file only in backing directories. The opposite case had the same fault: a synced directory that takes the name knew nothing of the former project.

**Fix.** The drive also looks behind its links. It stores the former directories of a linked project in that project's state directory, where its engine reads them. A lookup that fails or takes over 1 s gives the mark.

**Test.** `TestMovesBetweenProjects/ReusedNameOfALink` and `LinkWithAReusedName` in `test/drive`.

**Cost.** Each save over another device's revision tries to open one file that is usually absent.
