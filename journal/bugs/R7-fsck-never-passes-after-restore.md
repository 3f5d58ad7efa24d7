# R7: after a restore, fsck never passes and names no file

Found by an independent test of the operator's tools, with a file of 72 MiB that was purged and collected after the backup, and purged again after the restore.

**Cause.** The backup held the staged pages of the upload. Only GC expires them, and a restore suspends GC.

**Fix.** The map records when its history began. The check for lost blocks first expires the pages that were staged before that. An upload that still needs one stages it again.

**Test.** `TestStagedPagesOfABackupAreNoLostBlocks`. **Cost.** One command for each shard in a round of that check.
