# A12: namespaces, invitations and receipts had no limit

**Found by.** A review of release 596f63c.

**Symptom.** One user created 20,000 namespaces.

**Fix.** Made earlier: each has a limit or a retention period ([revoked-device-retention.md](../revoked-device-retention.md)).

**Tests.** `TestAccounts`.
