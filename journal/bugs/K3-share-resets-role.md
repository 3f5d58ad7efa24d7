# K3: `share` without a role made a member an editor

**Found by.** A review of release 596f63c.

**Symptom.** A viewer or owner became an editor.

**Fix.** Made earlier: without a role, an existing member keeps theirs.

**Tests.** `TestSharingWithoutARoleKeepsTheRole`.
