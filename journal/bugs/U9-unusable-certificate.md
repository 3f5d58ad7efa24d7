# U9: a gateway replaced a working certificate with an unusable one

**Found by.** An independent test of the operator's procedures.

**Symptom.** After a truncated or expired renewal no device could connect, and no alert fired.

**Cause.** `tls.LoadX509KeyPair` skips an incomplete PEM block and ignores validity periods.

**Fix.** A reload refuses a malformed block, a leaf or issuing intermediate outside its validity period, and a leaf that has lost the intermediate of its predecessor.
The expiry metric includes that intermediate. Later certificates may be expired, as cross-signed roots often are.

**Test.** `TestUnusableRenewalKeepsThePreviousCertificate`.

**Cost.** A gateway whose clock is behind takes a renewal late. At its start it has no other pair, so it serves an unusable one and raises the alert.
