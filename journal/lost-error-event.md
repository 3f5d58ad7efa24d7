# An HTTP/2 stream could end without its `error` event

**Found by.** One failure of `TestShutdownEndsStreamsAndFinishesRequests` on a loaded machine.

**Symptom.** The stream ended with no reason.

**Cause.** The event was sent only to a writable sink, and a handler's sink is unwritable during every write, even to a fast reader.

**Fix.** That sink queues the last event.

**Tests.** `TestErrorEventFollowsAWriteInProgress`.

**Cost.** None.
