# S134: a new file at the path of a renamed one was a conflict

**Found by.** An independent test of the fix for [D29](D29-slow-save-through-a-backup.md).

**Symptom.** A user renamed a colleague's unread revision, read it, and created a file with the former name. That file was listed as a conflict.

**Cause.** The record of the rename outlived the read.

**Fix.** The read deletes the record, unless a scan has already found an entry at the former path.

**Test.** `TestReadOfARenamedDocumentFreesItsFormerPath`.

**Wrong guess.** In the script's second variant the colleague creates the file. It failed with its control too, because that is a save to the path under which the colleague
last used the document, which is a conflict by design. The colleague now opens the renamed file first, and the variant passes with and without the fix.

**Cost.** A read of the renamed file within milliseconds after the start of a save counts as preceding it.
