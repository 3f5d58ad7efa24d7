# Upload links and link passwords

## The problem

An agency delivers confidential cuts and receives footage from people without accounts. Links could only read, and anyone who saw the URL could use it.
An outsider must be able to send 50 GB from a browser, and learn nothing about the namespace.

## Passwords

| Question | Options | Choice |
|---|---|---|
| How do later requests prove the password? | The password on each request costs a hash for every range of a video. A key in the URL is copied with "copy video address" and reaches logs. | `unlock` returns an HMAC of the link and its password hash, in a cookie whose path is the link, and in the body for programs. It does not expire before the link, because a download is authorized again every 2 s. |
| How does an earlier release refuse such a link? | The cluster version gates creation, but not a record that an older program reads. A second key prefix needs a second path for lists, revocations and restores. | The stored token hash also covers the password hash and the upload limit. A reader that ignores those fields, or a record that has lost them, matches no token. |
| Where are attempts counted? | A count in the control group is exact, but lets an anonymous caller write to it. | In each gateway, by link. Counting by address fails behind a proxy. One attempt for a link runs at a time, so parallel guesses are counted. The holder of a URL can keep new visitors out, but not those who have a key. |

The hash is Argon2id from `golang.org/x/crypto`, with 19 MiB and two passes, two at a time.

## Uploads

The link's record is in the control group, and a gateway reads it linearizably before each request, every 2 s of a body, and before each command.
Each command carries the link's directory, limit and creator's write version. The shard checks the role, the form of the command, the limits and the quota.
A copy of the record in the shard would need a transaction across two groups for each creation and revocation.

The protocol is the members' own, without the query for missing blocks, so the browser has one upload queue. The tus protocol would have needed state for each upload on the server, and a second client.

| Leak or abuse | Mechanism |
|---|---|
| A hash in place of bytes | Every block and every page needs a token of this link. A member's page hash needs none, so the unchanged endpoint would have confirmed any file of over 1,024 blocks. |
| A commit after garbage collection succeeds only if another file has the bytes | Tokens end before the default grace and trash periods do. |
| A name conflict, a file ID or a seq in the reply | The shard selects an unused name, and the reply has no body. |
| A quota counts distinct blocks, so a duplicate would fit | A link's file needs room for its whole size. The first version checked limits after the commit's operations, and the order of two refusals would then have revealed duplicates. |
| `catalog.db-wal` beside a member's database, or `.tesseraignore` | A companion of someone else's file is renamed. Names with a leading dot are refused. |
| Blocks that are never committed | The shard is charged before each write. The idempotency key is the batch's hash, so a retry is free. A count in gateways would multiply by their number and vanish at a restart. |

The cap is on all bytes that a link has ever received, at twice its limit. A cap on the bytes that are uncommitted now would need a record for each block, and a report from garbage collection.

**Still open:** a block that the cluster already has is acknowledged sooner ([L1](bugs/L1-upload-link-timing-reveals-stored-blocks.md)).

## Measurements

`scripts/benchmark-large-files receive --size-mib 256`, on 32 idle cores with one disk, new random bytes and 4 MiB blocks. Each of the three runs is shown, in seconds.

| Size | `tessera put` | `curl -T` through a link |
|---|---|---|
| 256 MiB | 0.90, 0.67, 0.67 | 0.76, 0.46, 0.50 |
| 2,560 MiB | 8.42, 5.68, 3.50 | 4.21, 3.89, 13.59 |

The charge, one Raft command for each batch, does not show beside the spread. The slowest runs were not profiled.

Chromium sent 50 GB once, in a phone's viewport, on a machine with a load of 40 to 150. The gateway was killed at 10%, and the page was reloaded at 20%.
The file was saved after 16.6 minutes, of which the browser's second read took 3.6. After the reload it sent 9,536 of 11,921 batches, and the stored block list matched the file.
The script heap stayed near 100 MB, but one sample had 740 MB while the sent part was hashed again. No real phone was tried.
The file repeated 61 distinct blocks, because the disk could not hold three copies. The browser sent them all, but the disks and the link's count of received bytes saw few.
A first attempt reached less than 20 MB/s. The test driver had the DevTools network domain enabled, which copies each request body to it.
