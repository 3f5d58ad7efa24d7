# X241: a gateway repeated the former cluster's purges after a repository restore

- **Found by** an independent test of the operator's tools.
- **How it showed.** A gateway that kept its data directory erased the restored files again, and removed a restored member.
- **Cause.** A gateway repeats its file `revocations` in every new history. That is right after a metadata restore, and nothing told it from a repository restore.
- **Fix.** A repository restore puts a random lineage into the map. A gateway or storage node empties its file when it first sees another lineage, and requests that move revocations name the sender's, so a former node that still runs cannot pass them on. An empty lineage discards nothing, because a metadata backup from before the restore has it.
- **Options.** A field of the map would need cluster version 5, and points of version 4 must be restored too, so it is a read-only setting. Ordering lineages by history number would depend on the clock of the restore's host.
- **Tests.** `internal/accounts/revocations/lineage_test.go`, `TestRepositoryRestoreHasExactlyTheAccessAndFilesOfItsPoint`, and the script X241.
- **Cost.** One line in the file, which earlier releases skip. A metadata backup from between two repository restores is restored without the revocations that followed it.
