# X240: a repository restore revived a disabled or demoted `admin`

- **Found by** an independent test of the operator's tools.
- **How it showed.** A stolen token that got 401 before the backup created an administrator's device after the restore.
- **Cause.** To add the new operator's token, the restore enabled and promoted `admin`, with all its devices.
- **Fix.** The restore changes no user. If `admin` is no enabled administrator in the point, also after its revocations, the token gets a new user `admin-ID`. The same mistake could revive the original directory's token once the record of its revocation was deleted, so that token is never added: the restore writes a new one to the directory.
- **Rejected.** Revoking the devices of `admin` leaves its single sign-on identity and invitations, and ends the valid tokens of a demoted user.
- **Tests.** `TestRepositoryRestoreWithANewAuthorityKeepsTheAdministratorDemoted`, `TestRepositoryRestoreHasExactlyTheAccessAndFilesOfItsPoint`, and the script X240.
- **Cost.** The new user has none of the memberships of `admin`.
