# H31: one large journal entry stopped the deliveries of its shard

**Found by** an independent test of the journal and its delivery.

**Symptom.** An entry of 3 MB on links of 20 Mbit/s was never delivered, nor was any later one. The cluster stayed `healthy`.

**Cause.** A feed leaves a replica after 750 ms without a confirmation. It discarded the message in transfer, and the next replica sent the same one.

**Fix.** A message is abandoned once, in case only that replica has a slow link. The second transfer is completed, whatever ends the stream, and does not count as a confirmation.

**Test.** `TestFeedDeliversEntriesWhoseTransferExceedsItsTimeout`. In `test/repro/delivery/H31-*` the slowest delivery now takes 2.6 s, and 1.8 s for 7.6 MB at 80 Mbit/s (one run each).

**Rejected.** A timeout that doubles slows the search for a replica after an outage. Counting received bytes as progress holds a feed on a slow link.

**Cost.** Such an entry is sent twice. If the second replica fails during the transfer, the feed waits up to 5 s for the connection's timeout.
A stream that catches up still closes if one page needs more than 3 s, so links below about 25 Mbit/s remain too slow for the largest entries.
