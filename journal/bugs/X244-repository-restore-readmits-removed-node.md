# X244: a repository restore readmitted removed nodes

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a restore with the original directory of `tessera init`, a gateway that had been removed before the backup joined with its former certificate and served content.
- **Cause.** Only a node's entry in the map invalidates its certificate, and the first map had no entries.
- **Fix.** The first map keeps the removed nodes unless the authority is new.
- **Rejected.** Always creating a new authority would make every device fetch a new `ca.pem`, and ends a documented procedure.
- **Tests.** `TestRepositoryRestoreHasExactlyTheAccessAndFilesOfItsPoint`, and the script X244.
- **Cost.** With the original directory, a new node cannot take the ID of a removed one, as in any running cluster.
