# M41: a renewal without its new intermediate replaced a working certificate

**Found by.** An independent test of the fix for [U9](U9-unusable-certificate.md).

**Cause.** An intermediate was required only if the issuer was unchanged.

**Fix.** If the certificate in use has an intermediate, its renewal must include its own issuer.

**Test.** `TestUnusableRenewalKeepsThePreviousCertificate`.

**Cost.** A change to a leaf that a root signs directly needs that root in the file, or a restart.
