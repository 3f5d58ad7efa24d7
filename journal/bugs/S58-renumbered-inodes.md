# S58: a remount moved and deleted files for everyone

**Found by.** An independent test of failures that users of similar systems report.

**Symptom.** exFAT through FUSE gave directories each other's inode numbers, and the client committed that as moves.

**Cause.** An inode number counted as an identity without a birth time.

**Fix.** Without a precise birth time an identity is weak (`scanner/identities.go`): a name outweighs it, and a move also needs the same size and mtime, or half of the children.

**Test.** `TestRenumberedInodesCommitOnlyWhatTheUserDid`.

**Cost.** On such volumes a file that is moved and edited between two scans is a deletion and a new file.
