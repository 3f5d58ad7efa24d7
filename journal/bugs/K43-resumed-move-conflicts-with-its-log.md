# K43: a resumed move conflicted with its own copy of a log

An independent test of the fixes found it: the server refused the new version of a database, because its log was unchanged or in a later commit.
A copy into its own directory now states that it maintains the logs, as a restore does. Test: `TestResumedMoveTakesWholeNewVersions`. No cost is known.
