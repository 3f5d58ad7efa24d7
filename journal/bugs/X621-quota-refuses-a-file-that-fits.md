# X621: a quota refused a large file that repeats parts of itself

**Found by** an independent test of the fix of [X281](X281-large-file-is-refused-under-a-quota.md). 7b4767fc stores that file.

**Cause.** Each page is measured alone when it is staged, so a reservation charged a new block once for each page that has it.

**Fix.** After a refusal for the quota, the gateway reads the commit's pages, sums the distinct blocks that are not counted, and proposes the commit again with that size. The shard reserves no more than that in total. Measuring a page against the other staged pages would be cheaper, but a commit that omits those would be charged too little.

**Test.** `TestLargeFileThatRepeatsItsBlocksNeedsOnlyTheirSizeInTheQuota`, which also requires a refusal for one byte less.

**Cost.** A new field of a commit at cluster version 5, and two queries for each page of a refused commit. The gateway remembers 1,048,576 distinct blocks, and charges any further one for each page.
