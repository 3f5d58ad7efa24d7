# The logs of a replaced database

## Problem

A new version of a SQLite database beside the old `-wal` is malformed. At first the uploader marked a `put` as a database, and the shard then deleted the logs.
So a plain `POST commits`, a `copy`, a `move` into the name and a `restore` all kept the old log.

## Options

| Option | Verdict |
|---|---|
| Delete by name alone | `notes-journal` beside `notes` is an ordinary file |
| Store a database flag with each revision | Files of format version 1 have none, and each deduplicated `put` would need a block read |
| Refuse the commit until it names the log | Breaks every script that works today |
| **The shard finds stale logs, and asks the gateway for the header** | Chosen. Only a commit that has such a sibling pays for a second proposal and a block read |

The rule runs after the operations. A log stays if the commit writes it, if the name has its previous content again, if it was uploaded before a new database,
or if the source of a copy or restore had an equal log.

Sync, the mount and tree restores send `keep_logs`: after a partial checkpoint the database changes, and its unchanged log still holds transactions.
The 0.1.0 sync client cannot send the field and would delete the local log, so the gateway recognizes its edits by their shape.

[M25](bugs/M25-save-deletes-unseen-log.md) later replaced the deletion with a conflict.
