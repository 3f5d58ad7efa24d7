# X180: a new directory took the place of the one that had moved aside

**Found by** an independent test of the drive.

**Symptom.** `mkdir old && mv render old/ && mkdir render` committed an empty `old/render`, and the files returned to `render`, where the next render replaced them.

**Cause.** Arrivals are attached depth first. The new `render` took the node by its location before the scan had entered `old`, where the identity of that node was. Unlisted children stay with their node.

**Fix.** Before a directory is matched by location, the scanner searches all arrived directories for its identity, once per scan. On a volume without birth times, the drive's record of the move confirms the identity.
The check for entries that a moved directory has lost now uses the identity from before the scan, so a directory that takes the location of one that moved to an ignored path brings back no file.

**Test.** `TestMovedDirectoriesKeepTheirEntriesWhenTheirNamesAreReused` in `test/syncsim`, and the script X180.

**Cost.** A scan in which a directory was replaced lists the new directories twice. It was not measured.
