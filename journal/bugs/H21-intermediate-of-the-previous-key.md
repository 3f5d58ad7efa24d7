# H21: a renewal with the intermediate of an earlier key replaced a working certificate

**Found by** an independent test of the fix for [M41](M41-renewal-without-new-intermediate.md).

**Cause.** The issuer was matched by name only.

**Fix.** Its key must also verify the leaf's signature.

**Test.** `TestRenewalNeedsTheIntermediateWhoseKeySignedIt`.
