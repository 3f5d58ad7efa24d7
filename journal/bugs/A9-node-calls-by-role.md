# A9: any node could call any method

**Found by.** A review of release 596f63c.

**Symptom.** A gateway's or storage node's certificate could call Raft or a sweep, also after its removal.

**Fix.** Made earlier: certificates name a role, and removed nodes are refused.

**Tests.** `TestCertificates`.
