# One-way import

## Problem

The manual sent camera cards through `sync --once`. On a writable card, that renames a clip whose name another card has used, and downloads the other cards' clips onto it. On a read-only card, the engine could not rename, so a changed file was never uploaded (V3).

## Options

| Option | Result |
|---|---|
| Keep the engine's upload-only mode, and give conflicts aliases | The engine's conflicts rename local entries, for files, groups and packages separately. Each would need a second path. It also holds all three trees in memory |
| **A walk on the SDK** | Chosen. It shares the rules for names, packages, companions and ignoring, and has no bases: it never replaces what it did not write. Memory follows the largest directory or package |

## Decisions

- **A repeated import reads every byte.** Cards of one camera have equal names, and with a reset clock equal times. Uncompressed clips of one length also have equal sizes. A cache of fingerprints would make the last pass over a NAS faster, but exit status 0 is what lets a person erase the source.
- **Comparison uses the server's block list,** so it holds after a change of the chunking, and a different file usually costs one block.
- **`--update` needs a local ledger.** The server records a revision's device, but sync on the same computer has that device too. A lost ledger gives conflict copies.
- **A new package is created by a rename,** because `mkdir` succeeds on a directory that another device has just created, which would mix two versions.
- **One retry mechanism.** A document that a concurrent commit refuses, or that needs the file ID of another spelling, is planned again in the next pass from a new listing.

The random test of concurrent imports found one fault: a log whose name was a directory on the server was refused for ever. The whole group now becomes a conflict copy.

An independent test found three more. A file that moved into a directory that the walk had passed was missed with exit status 0 (T45), so a digest of the source's metadata is now compared before and after.
A package as the destination was merged file by file (T43), and is now refused. A package or database that had only lost a file counted as stored (T44), so the members must now be equal as sets.
