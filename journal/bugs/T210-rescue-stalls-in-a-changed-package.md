# T210: a rescue stalled for a minute in a changed package

**Found by** running the same random offline changes on a drive and on a synced directory.

**Symptom.** An editor saved and renamed a directory of a package offline. A colleague moved an unlisted directory into it and deleted it. The journal and all uploads then waited for 60 s.

**Cause.** The rescue (T200) waited for members that the planner never installs singly.

**Fix.** The fix of T209 covers it: a rescue skips the members of a package that is on disk. The script that found it then took 2 s.

**Test.** `TestRescueSkipsDirectoryThatTheServerHasMovedIntoAChangedPackage` in `test/syncsim`.
