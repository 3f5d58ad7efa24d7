# T107: hedges of reads fill a saturated link

**Found by** the downloads of [T106](T106-download-times-out-while-it-waits-for-the-link.md), after its fix.

**Symptom.** In three runs the link carried 398 to 483 MiB for 288 MiB of files, and 3 of 36 downloads failed.

**Cause.** Hedges had a budget of 20 MiB outside the link's window, which on a slow link is smaller than that. The test of slow links had set the budget to 0.

**Fix.** The budget is not used while reads wait for the window. In three runs the link then carried 307 to 310 MiB.

**Open (T108).** One of those 36 downloads failed with "no data received for 5s" from a storage node. The link's queue dropped packets, so a stalled TCP connection is the likely cause; this was not confirmed.

**Tests.** `TestReadsOfLargeBlocksAreNotHedgedWhileOthersWaitForTheLink`. There is no script.
