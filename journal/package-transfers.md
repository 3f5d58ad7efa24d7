# Packages that are saved faster than the link

## Problem

A package or database was committed only when every member was uploaded in its newest version. If the next save came first, that never happened.
A simulation that saves during each request showed no revision in 100 saves, in either direction.

## Options

| Option | Why not, or why |
|---|---|
| Commit each member when its upload ends | Mixes two saves, which may be invalid |
| Stop scanning the package during its upload | A move into it would look like a deletion, and every check against the disk would need an exception |
| Stop applying the journal during its download | Delays every other file |
| Plan the commit first, then upload its blocks | Chosen. It is a commit in flight that takes longer, and the engine already handles later changes to those |

A remote change to the package discards the plan. After a save has destroyed the bytes of one attempt, later attempts copy the changed members first.
A download keeps to the version that it began with, unless a newer one deletes or moves one of its entries or changes a symlink:
after a crash, only files that still exist can be recognized as an unrecorded download.

## What the randomized tests found

The 40 seeds of CI passed. Nine of 3,000 seeds for each of the tests failed:

- **Two:** the planned commit shared a batch with new operations, which addressed a directory by its later location. It now goes alone.
- **One:** a crash after an older version with a symlink was installed made a needless conflict. Hence the rule above.
- **Two:** a log was committed without its new database, whose name the server had given to another file. The old code had the same gap, but planned again after the upload.
- **Four** lay in code that this change did not touch, and the new order of events exposed them. A conflict copy that the client failed to replace counted as resolved, which reset the base (two seeds).
  A path lost its base when the server moved its entry before the download. A download replaced the last copy of a file that had been moved onto a file with the same bytes.

All nine seeds passed after the fixes, and so did 3,000 seeds of each test.
