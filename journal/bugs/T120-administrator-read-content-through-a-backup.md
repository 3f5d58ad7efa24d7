# T120: an administrator's ordinary token read every namespace's content

**Found by** a review of the backup repository.

**Symptom.** `POST /v1/cluster/backup/blocks` and `backup run` accepted any device of an administrator, although administrators read content only as members.

**Cause.** The endpoint shared the access level of the metadata backup, which has no content.

**Fix.** The blocks and the revocations need a backup device, whose creation is audited. `backup run` fails before it writes anything.

**Tests.** `TestOrdinaryAdministratorTokenCannotReadContentThroughABackup`.

**Cost.** A one-off backup needs `device create --backup` first.
