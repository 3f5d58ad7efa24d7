# H13: a refused revocation was half applied

**Found by.** An independent test of access control.

**Symptom.** The only administrator revoked the device from which all their others derived. The reply was 409, but that device was revoked, its links worked, and nothing was audited.

**Cause.** The control group kept the writes that an account command had made before its refusal.

**Fix.** It reverses them, for every account command.

**Test.** `TestRefusedAccountCommandChangesNothing`.

**Cost.** One read for each write of such a command, as an apply rule of version 3. That administrator must first add a device from the session that revokes.
