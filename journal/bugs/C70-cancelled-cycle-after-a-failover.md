# A cancelled GC cycle started again when `gc run` failed over

**Found by** an independent test of [the fix for used keys](H16-gc-run-with-a-used-key.md).

**Cause.** That fix started a new cycle for the key of any ended one, so the command's retry undid the cancellation.

**Fix.** The key of a cancelled cycle reports the cancellation.

**Tests.** `TestRetryOfACancelledGCRequestStartsNoCycle`.

**Cost.** A program that always sends one key needs another after a cancellation, until that job leaves the list of the last 32.
