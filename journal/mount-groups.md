# Groups, lock files and holds in the mount

## Problem

The mount's manual listed three wrong answers as limits. Two mounts could commit different files of one package at once, which left a mixture.
A lock file on two devices became a conflict copy. The hold of most files applied only to a small, fully listed namespace.

## Groups

The mount found a colleague's edit of a package only in the journal entries that arrived while its own change was pending.

| Option | Why not, or why |
|---|---|
| A new server operation that requires a subtree to be unchanged | Not built. Sync already has a guard, and a mount that does not advance the root's revision is invisible to it |
| Sync's guard, with the journal deciding what a refusal means | Not built. The record of foreign edits is in memory and keyed by path, so a crash or a rename loses it |
| Sync's guard, with the root's history deciding | Chosen. Every commit to a group moves the root away and back, so that history lists them by file ID. It costs three requests, and only if the root's revision is newer than the base |

A new package is guarded by a move onto itself with base revision 0, because `mkdir` accepts an existing directory.

The race was the smaller half. An application that loaded a package, and saved one file minutes after a colleague saved another, also left a mixture.
So a read of any file now records a seq for the group, by process and by device, and a write is based on that.

The simulation gained documents of two files, of which one must always be a prefix of the other. It failed at once:

| Seeds | Fault | Fix |
|---|---|---|
| About 110 of 300 | A write to an empty file counted as an append, and had no base | A process's own read is the base of all its writes |
| 70 of 300 | A file that was stale by itself skipped the history, so its copy was completed from the colleague's version | The history is read before every split |
| 3 of 1,500 | A file joined the group while the split was listing the base | The split starts again |
| 1162 | A read at seq 0 counted as no read. A crash that lost an acknowledgement also made a copy of unchanged files | The split waits for the hashes |
| 2170 | A new package with a moved entry that a colleague had deleted took one conflict name after another | The entry becomes new |
| 33 | The test was wrong: its application loaded one file before a split and one after | Such a load is discarded, like one during a revision's arrival |

Wrong guess: that the first 10,000 seeds could run as parallel subtests of one parent. Each kept 11 MB until the parent ended, and the kernel killed the run at 101 GB.

## Lock files

As in sync, each device keeps its own. A new change already hides the server's file at its name, so the lock file just stays uncommitted until that name is free.
One that overwrites another device's lock file is first made a new entry, so that deleting it leaves the other.

## Holds

Usage counts all revisions, and a cached tree is partial, so neither gives the size of a namespace. The mount lists the tree on the server in the background,
and stops at four times the affected files and bytes. Deleting 60 files from 10 million therefore reads one page. Saves do not wait for the count.
