# T314: the retry of a PUT through an upload link answered 404

**Found by.** Repeating a request under its idempotency key after a shard split. The split was not the cause.

**Symptom.** A file of over 1 MiB was saved, and the retry said that the link was unknown, expired or revoked.

**Cause.** A gateway replays a long PUT by hashing its body without storing it, so its blocks are unproven. The shard refuses unproven blocks of a link before it looks up the key. The only test of a retry sent ten bytes.

**Fix.** The replay of a link's request lists no unproven blocks. Its incomplete pins still prevent a new commit.

**Test.** `TestLinkPasswordsAndUploads`.
