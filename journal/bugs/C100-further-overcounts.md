# C100: four more ways to count copies that did not exist

**Found by** the property test of [C90](C90-standby-in-the-domain-of-a-stopped-member.md), in 7 of 160,000 seeds after that fix. None was reproduced with real processes.

| Seeds | Cause | Fix |
|---|---|---|
| 10588, 17218, 31614 | A check that skipped a member was not repeated at its return if all members had reconciled. But that member had reconciled while the copies were unreachable | The exception for reconciled partitions is gone |
| 34508, 89101 | A former member that was marked down reported that it was empty. It stopped counting as absent, although a check had attributed a copy to it | That report counts only once the node is up or merged |
| 152328 | A lost block returned on an imported disk. `lost_blocks` ended with that single copy | Its partition becomes suspect before the loss is forgotten |
| 17632 | `node remove` accepted a merged former member while every other copy was unreachable | Every holder of an incomplete partition needs `--force` |

**Test.** Those seeds are `regressionSeeds`. Each fails without its fix.

**Wrong guess.** The first model passed 10,000 seeds after the fix for C90. The defects appeared with more seeds, fewer blocks per partition, and removed nodes that stay away longer.

**Cost.** One more automatic check after the return of a skipped holder or a lost block.
