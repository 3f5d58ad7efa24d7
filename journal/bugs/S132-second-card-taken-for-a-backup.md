# S132: new files at a vacated path were blocked as a backup

**Found by.** An independent test of the fixes.

**Symptom.** A colleague moved `ingest/DCIM` away. The next card, copied there while sync was stopped, was not uploaded.

**Cause.** The fix of S35 compared paths and times, but no content. It also kept a directory blocked after a user had saved new files in it.

**Fix.** The record of a vacated path has the file ID and the content ID. An entry is held only if each of its files is a version of the one that left that path.
A save in a held directory ends the hold.

**Test.** `TestNewDataAtAVacatedPathIsUploaded`; `TestEarlierRevisionOfADeletedFileIsHeld` for the other side.

**Cost.** The record grows from 16 to 64 bytes. A file at a vacated path is hashed before other work starts.
A directory from a backup returns if it is empty or has one unknown file.
