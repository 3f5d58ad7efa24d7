# J6: revoking a stolen device left what it had created

**Found by.** A reading of the project's own records.

**Symptom.** Its holder kept access through a second device token or a share link.

**Cause.** Nothing recorded which device had created a record.

**Fix.** Each new device and link lists the devices of its user from which it derives. A revocation by another device includes them, except for that device and
what derives from it. Signing out and a session's expiry include nothing. The audit event has the counts.

**Rejected.** A parent pointer alone: the holder could sign out the middle of a chain, whose record is later deleted. Including other users' devices: revoking
an administrator's laptop would sign out everyone whom it had invited.

**Tests.** `TestLostAccessEndsWhatItStarted`.

**Cost.** A key kind and an apply rule of version 2. Records of version 1 have no list, and what a stolen administrator's device did for other users must still
be undone from the audit log.
