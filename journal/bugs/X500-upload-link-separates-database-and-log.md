# X500: an upload link gives a database and its log different names

An independent test of the released programs found it. Both uploads were acknowledged, and SQLite opened the database without its 50 rows. It took 100 earlier uploads of that name, or a member who moved files out of the directory between the two parts.

Each part searched for the first unused name by itself, and labels above 100 came from the command's own ID. From cluster version 5, a part takes the label of the latest part of its file set, which the directory's history of names shows.
The first labels above 100 come from the link and the file set. `TestFileSetsGetMatchingNamesBeyondTheNumberedOnes` and `TestFileSetKeepsItsLabelWhileFilesLeaveTheDirectory` show it.

The cost is a few lookups for each label that the name has ever had, for at most 110 labels, and only for a file with a file set.
