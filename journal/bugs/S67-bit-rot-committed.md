# S67: a rename made an idle device commit its bit rot

**Found by.** An independent test of durability on the devices.

**Symptom.** A colleague renamed or touched a file, and the damaged local bytes became the next revision.

**Cause.** The client changed the ctime itself, hashed the file again, and took any other hash for an edit.

**Fix.** The flag `PresumedUnwritten` marks a file whose new ctime is explained by a move or by the client. New bytes under the synced size and mtime then become a conflict copy, and the intact revision is downloaded. An observed writer clears the flag.

**Test.** `TestBytesThatChangedWithoutAWriteAreNeitherDestroyedNorAnEdit`.

**Rejected or failed.** Discarding the bytes is unsafe, because they may be an edit (S68).

**Cost.** One flag in the node record.

## A local change of attributes

**Fix.** The client now follows `IN_ATTRIB`. If the events of a file show new attributes and no write, new bytes are damage, whatever the mtime.
`touch` opens the file for writing, as a writer through a mapping does; it counts as no write if no page of the file is cached. Without events, a new executable bit explains the ctime.

**Test.** `TestChangeOfAttributesCommitsNoDamage`; `TestWriteBesideAChangeOfAttributesIsAnEdit` and `TestOpenWithoutAReadOrMappingLeavesTheBase` for the other side.
The reproductions now damage a mounted volume, because a remount finds the damage at once (S68).

**Limit.** Without events (stopped, `--poll`, several hard links), a touch leaves exactly the metadata of an edit in place, and any other change that of an edit that restores the mtime, as VeraCrypt and tag editors do.
`touch -m` has the events of a write, and `touch` of a cached file those of a write through a mapping. Doubting these would make a conflict of every such save.

**Proof.** While sync is stopped, let a program zero one block in place, or let the disk zero it and `touch` follow. Inode, size, bytes, mtime and ctime are equal. `touch` also sets the atime, but so does a read in the same clock tick as the write, and `touch -m` does not.
The first is an ordinary edit of a database or an image. So the client commits the bytes, which loses nothing: the intact revision stays in the history. `S67-hidden-touch-commits-bit-rot` checks both.
