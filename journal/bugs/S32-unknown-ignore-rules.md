# S32: ignored files were uploaded while the rules were unknown

**Found by.** An independent test of the sync client.

**Symptom.** Private files were committed during a save of `.tesseraignore`, a first sync, and a conflict of that file.

**Cause.** An absent or outdated file counted as no rules.

**Fix.** One check precedes the upload of every new entry (`engine/rules.go`). It waits while the file is being saved, and also applies the server's newer version, read into memory, and this device's unresolved conflict copies of it.

**Test.** `TestIgnoredFilesAreNotUploadedWhileTheRulesAreUnknown`.

**Rejected or failed.** Waiting for the download would stop all new files while an editor has the ignore file open.

**Cost.** New files wait while the ignore file is open for writing, and for 3 s after its removal.
