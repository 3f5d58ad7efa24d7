# The Windows client under Wine

## Problem

The Windows client had been compiled and never run.

## What Wine 8.0 needs

- Go's runtime imports `ProcessPrng`. A DLL of one forwarded export provides it.
- Go deletes with `FileDispositionInformationEx`, for which Wine returns a status that Go does not fall back on. A build overlay turns on Go's own fallback.
- There are no Unix sockets and no symlinks. A running client logs that status cannot reach it, and a symlink is listed as blocked.
- Its `cmd` does not hold a redirection open for a group of commands, which first looked like a fault of the client. A small Go program holds the files instead.

## What it found

The unit tests and the sync simulation passed. Real syncs with a Linux client found two faults.

| Fault | Options | Chosen |
|---|---|---|
| A file was uploaded while a program was still writing it | The restart manager or `FileProcessIdsUsingFileInformation` disturb nothing, but do not tell readers from writers. An open with a restrictive share mode does, but can refuse a program's own open in that instant | The open, closed at once |
| A rename from `notes` to `NOTES` succeeded and changed nothing | Real Windows applies it, but POSIX defines a rename between two names of one file as doing nothing. Checking the result needs a listing | An intermediate name |
