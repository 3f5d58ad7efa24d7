# T290: a package stayed blocked after one failed upload

**Found by.** New seeds of the sync simulation (8100235).

**Symptom.** An application renamed one member of a package onto another, and the upload failed once. The package was never committed until sync restarted.

**Cause.** The deletion of a move's source waits while its target is blocked. A member stays blocked until the package's commit, which includes that deletion.

**Fix.** Within one package, the deletion does not wait once the retry of the target is due.

**Test.** `TestPackageWithAnOverwrittenMemberSyncsAfterAFailedUpload`.
