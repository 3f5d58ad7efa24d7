# K1: unknown fields and parameters were ignored

**Found by.** A review of release 596f63c.

**Symptom.** A commit with `block` for `blocks` saved an empty revision.

**Cause.** The JSON decoder and the query parser skipped unknown names.

**Fix.** Made earlier: [strict-input.md](../strict-input.md). The original reproduction passes.

**Tests.** `TestUnknownFieldsAndParametersAreRefusedByName`.
