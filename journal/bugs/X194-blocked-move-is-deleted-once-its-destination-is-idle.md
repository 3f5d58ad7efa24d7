# X194: a blocked move was deleted once its destination was idle

**Found by** an independent test of the drive.

**Symptom.** A file that was moved to an ignored path of another project was blocked, and then deleted for everyone when that project had been unused for 10 minutes.

**Cause.** The engines of one process answer each other in memory, and a stopped or idle engine owed no answer. The search on disk left out all directories of the process.

**Fix.** The search on disk leaves out only running engines, and is repeated for a waiting deletion whenever an engine stops. It skips a directory whose idle record is older than the move.
Searching every directory on disk and deleting `siblings` was rejected without a measurement: each deleted lock file would then walk every open project of a drive.

**Test.** `TestIdleProjects/MoveToIdleProjectStaysBlocked` in `test/drive`, and the script X194.

**Cost.** Deletions also walk the paused and the recently idle directories of their process. It was not measured.
