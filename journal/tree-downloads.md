# Downloading a tree: `get -r` and ZIP archives

A directory could be fetched only by syncing it, or file by file. A recipient of a link could not sync at all.
The alternatives below were rejected by reasoning, and were not built or timed.

## `get -r`

| Question | Choice | Rejected |
|---|---|---|
| How are bytes fetched? | `transfer.Manager.DownloadFiles`, as in sync, without a database. It shares a request among small files, verifies and keeps the blocks of a partial file, and leaves holes | `Client.Download` for each file costs a request per file and cannot resume. `sync --once` uploads local differences and keeps a tree in memory |
| How is a finished file recognized? | Its bytes are hashed again: 0.3 s for 20,000 small files in the page cache, and 0.6 s for 1 GiB | Size and mtime would report an altered file as arrived |
| A different local file? | It is kept, and the entry fails | Without a record of earlier downloads, an outdated file cannot be told from an edit |
| Where are partial files? | In `.tessera/get`, which sync and import ignore at any depth | Beside their targets, a running sync would upload them |

Memory is that of the listing's prefetched pages and eight batches: 118 MB at 20,000 files and 197 MB at 200,000.
The client used 0.4 to 0.75 ms of CPU time per small file, which was not profiled.

## Archives

**The tree is listed before the first byte.** `archive/zip` keeps a header for each entry until the central directory, so memory grows with the entries in any design.
Listing first turns that into a quick refusal, and gives the exact `Content-Length`. Aborting a chunked response would not suffice:
behind a proxy that speaks HTTP/1.0 to the gateway, an abort looks like the end of the body.
The length comes from running the same writer over placeholder content, so no formula repeats the library's ZIP64 rules.
That needs `CreateRaw`, because `CreateHeader` would compute the CRC of every placeholder byte.

Entry lists have their own tenant in the buffer budget. With the user's, a few lists could deny their own transfers the block buffers that they need to finish.

**Access follows the journal.** A download checks its one file every 2 s. Checking only the current file of an archive would let
a slow reader receive small files that were purged, or moved out of the link, minutes earlier. A check per file would cost a member one quorum read per file, and a link's visitor several.
The archive instead reads the journal since its last check, and checks the unsent entries that it names.
The cost of these rules is that deleting an unsent file in a shared directory aborts its archives.

The timings are in [earlier figures](earlier-figures.md#downloading-a-tree).
