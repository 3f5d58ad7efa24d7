# J31: a backup contained the key that signs upload tokens

**Found by.** A reading of the manual.

**Symptom.** With a token signed by that key, a user committed a block of another namespace.

**Cause.** The key is part of the cluster map, which a backup exported whole.

**Fix.** The export omits it, and a restore generates a new one.

**Tests.** `TestBackupSignsNoUploadTokenBeforeOrAfterItsRestore`.

**Cost.** A restore ends open invitations and upload tokens. Backups that release 596f63c wrote still hold the key, which stays valid until a restore. A backup
is still not encrypted, and one that is taken within a map change of several entries may hold the key in a fragment.
