# H11: one expired certificate ended every watch

**Found by.** An independent test of the SDK.

**Symptom.** While the other gateway restarted, `tessera watch` exited with "certificate has expired".

**Cause.** The SDK counted attempts with an untrusted certificate, so two at one gateway looked like a wrong CA.

**Fix.** A call or watch ends for that reason only if every gateway's last failure is such a certificate.

**Test.** `TestOneUntrustedGatewayEndsNoCallOrWatch`.

**Cost.** With a wrong CA and one gateway down, a call fails only at its retry timeout. Its error then includes the certificate's.
