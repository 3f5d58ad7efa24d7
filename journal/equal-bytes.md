# Equal bytes with different block lists

## Problem

A content ID is the hash of a block list. After a change of `block.chunker`, a device that only ran `chmod` hashed its file to a new ID and committed the old bytes as an edit.
A colleague's real edit became the conflict copy. Joining with an existing copy, making the same edit twice and restoring from a backup failed in the same way.

## Options

| Option | Why not, or why |
|---|---|
| Store a hash of the whole file in each revision | Old revisions have none. It cannot be computed in parallel, and the server cannot check it without reading every block |
| Remember each file's chunking | An API client may cut blocks anywhere, and the other side's revision may use yet another rule |
| Check the bytes against the known version's own block list | Chosen. It needs no new format and works for any boundaries |

A hashed file that has the size of its base or of the remote version is checked against that version's list, and takes its ID if it matches. Before a conflict, a job repeats this
for the remote version, which may have arrived later. It also compares the remote version with the base, by downloading up to the first difference.
Two lists with different hashes for one byte range prove a difference, so an ordinary edit under an unchanged chunking causes no extra read.

The first test of a restored backup failed after the change: a revision without an mtime is downloaded with its commit time, and the search of the history compared only mtimes.

A revision that only changed the block list was at first still downloaded, and counted as unread, which made the next save a conflict. The comparison now also precedes a download of the same size.
