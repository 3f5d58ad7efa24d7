# A2: OpenID Connect accounts followed the email address

**Found by.** A review of release 596f63c.

**Symptom.** Another subject with the same address got the account.

**Fix.** Made earlier: the first sign-in links a user to `iss` and `sub`.

**Tests.** `TestAccounts`, "an OIDC account follows its subject".
