# Catching up from shared pages

## Problem

500 devices that were 100,000 files behind needed 20 s, and caused 13,173 reads of a journal of 50 pages. Each stream read its own pages. A page was shared only if it reached the ring, which is the last one of a catch-up.
On slow links the same repetition stopped all saves ([R81](bugs/R81-large-entries-in-several-shards.md)).

## Options

| Option | Verdict |
|---|---|
| Pages aligned to multiples of a number of entries | An entry has 100 bytes to 8 MiB, so no number bounds a page, and a device that lacks one entry would read its predecessors |
| **Disjoint ranges that start where a stream needs them, and end at the next known range** | Chosen. Each entry is read once for any order of cursors (`TestStreamsWithRandomCursorsReadEachEntryOnce`) |
| Reading from followers | Not built. With one read for each gateway, the leader serves 50 pages for each gateway, and a follower's read needs a further round trip |
| A linearizable check of membership for each page and reader | It would keep all 13,173 reads. A page ends at the feed's position, which makes it as safe as the ring |

The cache replaced two special cases: extending the ring backward, and a weak map that shared large entries.

## Result

`go test ./test/httpapi -run '^$' -bench CatchUp -benchtime 1x`, twice on a busy machine, and not alternating with the old code. The 20 s above come from another host and another program.

| Files per commit | 500 devices catch up in, s | Page reads of one of the two gateways |
|--:|---|--:|
| 100 | 2.7, 1.3 | 50 |
| 2 | 2.2, 1.5 | 61 |
