# M14: an identical PUT retry got 422 after the chunking rule changed

**Found by.** An independent test of recorded client histories.

**Symptom.** Four of four retries got `idempotency_key_reused` after a change of `block.size` or `block.chunker`.

**Cause.** The request digest covers the block list, which the gateway derived from the current setting.

**Fix.** The idempotency record keeps the rule, and a retry splits its body by that one.

**Rejected.** A digest of the body itself would add a serial hash pass to every PUT, and would not match the records of version 1.

**Tests.** `TestRetryReturnsItsResultAfterTheStateChanged`.

**Cost.** A few bytes in the record of a PUT with a key. Records of version 1 have no rule.
