# Sync: two faults after crashes

**Found by.** The sync simulation, on seeds beyond those of CI.

**Symptom.** Seed 3991 paired a log with another conflict copy of its database. Seed 4622 left a directory that blocked a name.

**Cause.** 3991: a crash between the renames of a group that the server lacked left nothing that connected them, and the log's own conflict name matched an older copy. 4622: a replaced exclusion was still stored when its path was downloaded.

**Fix.** The rename of a group is stored first and finished at the next start, and a conflict name never joins a group. Replaced exclusions are dropped before planning.

**Test.** Both seeds are among `regressionSeeds`.

**Cost.** None known.
