# J28: a reconnecting `EventSource` received old entries again

**Found by.** A reading of the project's own records.

**Symptom.** It repeated its original URL, so its cursor moved backward.

**Cause.** Events had no `id`.

**Fix.** An `entries` event has an ID with the history ID and every cursor's seq, and `Last-Event-ID` resumes from it. With more than 64 cursors the ID would
outweigh the events, so such a reconnection gets 400 and never a repeat.

**Tests.** `TestStandardRequestHeadersAreEvaluated`.

**Cost.** One more line in each such event.
