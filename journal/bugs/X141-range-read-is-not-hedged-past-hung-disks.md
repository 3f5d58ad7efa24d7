# X141: a range read was not hedged past two hung disks

**Found by** an independent test of the block store.

**Symptom.** Reads hung on two disks of a partition while an unrelated download ran. A range read waited 60 s and got 503, although the third copy worked.

**Cause.** Hedges to the hung disks had used up the hedge budget. A read then needs a second in which no data arrives, and an interactive read judged that by the connections of bulk reads, which the download kept busy.

**Fix.** A read judges the connections that it uses. The budget still returns only with a reply, because it bounds the duplicates that may yet arrive.

**Test.** `TestInteractiveReadBypassesTwoHungDisksDuringADownload` in `internal/storage/chain`, and the script X141, whose slowest read takes 1.2 s.

**Cost.** An interactive read above 256 KiB that bulk reads starve for a second is sent to another node.
