# L1: the response time of an upload link reveals stored blocks

**Status.** Open.

**Symptom.** A 4 MiB block that the cluster already had was acknowledged in a median of 71 ms, and a new one in 87 ms (30 of each, on a busy machine). Blocks of 4 KiB showed no difference.
The holder of a link who already has a large file can therefore tell whether any namespace has it. Each block gives one sample, because the probe stores it.

**Cause.** A storage node does not append a block that it has.

**Options.** Rounding response times up limits a browser to three batches in each interval, and fails when load exceeds the interval.
The fix is a kind of write that appends and syncs a duplicate, which compaction later removes. It needs a change of the chain protocol.
