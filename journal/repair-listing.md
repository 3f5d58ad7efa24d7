# What repair reads before it copies

## Problem

A storage node with 18 million blocks went `out`, and 25 of the next 40 s were outside the SLO. With 30 million it was 39 s. A profile showed `listWindow` on all four cores of every surviving member.

While a node is down, standbys take its writes. When it goes out, every member compares itself with those standbys. Their digests always differ, so the member listed and sorted its whole
partition to find a handful of blocks, and did so twice, because a first pass looks for last copies. Eight surveys ran at once on each node, and no listing passed the disk scheduler.

The scheduler also counted only bytes. A batch of 32-byte blocks held 2,048 to 4,096 of them, each with its own lookup and read, and was charged as 64 to 128 KiB.

## Changes

| Change | Effect by itself, from `TestMergeListsOnlyWhatItMustAndIsChargedForIt` or by construction |
|---|---|
| If every source has under a quarter of the local blocks, list only the sources, and look their blocks up | A complete member lists 20 entries instead of its partition and its peers' |
| No pass for last copies if the two largest sources are equal | A new member lists each source once instead of twice |
| Listings are charged 32 bytes an entry, and run one at a time | They use at most one core, and slow down when saves do |
| A block is charged at least 2 KiB | A batch at the lowest rate holds 32 small blocks. Larger blocks are charged as before |

The lookups list the sources twice. With one listing, a block that this node sweeps between the listing and its lookup would be copied back from the source's trash.

Listing only one of two equal sources would halve the rest. It was rejected: a copy that this source quarantines meanwhile would be missed, although the other has it.
Stored digests for each window would avoid listings after a reboot too, but cost time on every save.

With these changes, a node with 31 million blocks went out under 1,800 saves/s, and 1 of the next 457 s was outside the SLO (p99 257 ms). journal/repair-rate.md had rejected a minimum charge
because it lowers the floor for small blocks. It does: 2,000 blocks a second, reads and writes together.

## Repair writes and the sync interval

`repair-count` then took 8.7 to 8.8 s, against 6.5 to 6.8 s on 596f63c. I first suspected uneven receivers, but both tables give each 5 to 7 partitions, and under light load both versions took 4.66 s.
The writer's meter counted repair's writes, so a node under repair chose a longer sync interval. The controller took that delay for contention, and lowered the rate.
Counting only saves gave 5.0 s instead of 6.3 s in a smaller run, once each on a loaded machine.
