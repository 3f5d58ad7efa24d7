# A4: a long JSON array exhausted a gateway's memory

**Found by.** A review of release 596f63c.

**Symptom.** A non-member's commit of 16 MiB of `{},` took 2.5 GiB.

**Cause.** The array was decoded before its length was checked.

**Fix.** Made earlier: [strict-input.md](../strict-input.md). The original reproduction passes.

**Tests.** `TestLongJSONArraysAreRefusedInBoundedMemory`.
