# M7: each watcher that did not read held a copy of a whole entry

**Found by.** An independent test of the metadata path.

**Symptom.** 40 such streams and one commit took a gateway from 43 to 5,340 MiB.

**Cause.** A write held at least one whole entry, and the sink copied what the socket did not take.

**Fix.** An entry above 128 KiB is sent in parts, from one copy that the streams share, also if each has read it from the journal. The distinct large entries
that one user's streams hold are limited to 256 MiB; a further stream is closed with `unavailable`.

**Pitfall.** The device channel parses short writes as whole frames to select blocks to push, so no part is shorter than 64 KiB.

**Tests.** `TestLargeEntryIsSentInBoundedWritesThatNothingInterrupts` and `TestStreamsOfAUserShareLargeEntriesWithinALimit`.

**Cost.** A stream that ends within such an entry has no `error` event.
