# S67: a rename made an idle device commit its bit rot

**Found by.** An independent test of durability on the devices.

**Symptom.** A colleague renamed or touched a file, and the damaged local bytes became the next revision.

**Cause.** The client changed the ctime itself, hashed the file again, and took any other hash for an edit.

**Fix.** The flag `PresumedUnwritten` marks a file whose new ctime is explained by a move or by the client. New bytes under the synced size and mtime then become a conflict copy, and the intact revision is downloaded. An observed writer clears the flag.

**Test.** `TestBytesThatChangedWithoutAWriteAreNeitherDestroyedNorAnEdit`.

**Rejected or failed.** Discarding the bytes is unsafe, because they may be an edit (S68).

**Cost.** One flag in the node record. A local `touch` or `chmod` of a damaged file still commits it: the metadata is that of an edit.
