# T382: a save replaced a colleague's new file without a mark

**Found by.** New seeds of the sync simulation (8110796, with drives). It needs no drive.

**Symptom.** Ana renamed `a.psd` and created another `a.psd`, while Ben saved the first. Ben's device committed that save, renamed the file and installed hers. His application saved to `a.psd` again. If it read the file back, or the client crashed, before the check of that save ended, her file was only in the history, and nothing was listed.

**Cause.** The path's predecessor was recorded when the journal entry of the move arrived. The commit of the first save then replaced that record by a handover, so the new file inherited no predecessor. Only the knowledge that it was unread protected it, and a read or a crash ends that.

**Fix.** The rename on disk records the departure again, as a deletion does.

**Test.** `TestSecondSaveAtThePathOfAMovedDocumentMarksItsSuccessor`.
