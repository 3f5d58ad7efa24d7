# T380: a staged package waited for its own member

**Found by.** New seeds of the sync simulation (8110194, with drives).

**Symptom.** A large new package stayed `pending` without end, and was never committed. Nothing was lost on the device.

**Cause.** The package had taken the former path of a document that a colleague had moved and then deleted. Such a save waits until the document has a file ID again, so that it can be listed as its conflict. The user had moved the document into the new package, so both would have got their IDs from the same commit.

**Fix.** An entry does not wait for a document beneath it.

**Test.** `TestNewPackageAtTheFormerPathOfItsOwnMemberIsCommitted`.
