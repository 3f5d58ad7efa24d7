package formats

import (
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// keyKindsOfVersion4 are the key prefixes that cluster version 4 adds.
const keyKindsOfVersion4 = "f h r s v y"

// shapesOfVersion4 belong to cluster version 4, and to version 5 of the sync state.
var shapesOfVersion4 = slices.Concat(
	prefixWords("table key ", keyKindsOfVersion4),
	prefixWords("backup key ", keyKindsOfVersion4),
	prefixWords("client key ", "x"),
	prefixWords("ShardState.", "is_migrated history_count"),
	[]string{"file map-floor.json"},
	[]string{"Head.history_number", "change of file: resolve", "unapplied operation with a mark", "unapplied shard command: raise_account_version"},
	[]string{"unapplied control command: copied_grants", "revocations of a storage node", "trash log", "record with a piece table", "split shard"},
	collaborationShapes,
)

// finalizeUpgrade first saves a name that the migration to version 4 indexes, and returns the namespace of that name.
func (w *fixtureWriter) finalizeUpgrade() api.NamespaceID {
	earlier := workload{fixtureWriter: w, owner: testcluster.Device{Client: w.Admin}, namespace: w.CreateNamespace(w.Admin, "before the finalization")}
	earlier.writeCommandsOfVersion3()
	earlier.writeRevisions()
	_, err := w.Admin.FinalizeUpgrade(w.t.Context())
	require.NoError(w.t, err)
	return earlier.namespace
}

// writeCommandsOfVersion4 performs the changes that version 3 lacks.
func (w *workload) writeCommandsOfVersion4() {
	for _, path := range []string{"marked", "no longer marked"} {
		superseded := w.writeFile(path, 0, 31)
		seq := w.applyOperations(api.Operation{Op: api.OpPut, Path: path, BaseRevision: superseded.Revision, SupersededRevision: superseded.Revision})
		if path != "marked" {
			w.applyOperations(api.Operation{
				Op: api.OpResolve, FileID: superseded.FileID, BaseRevision: seq, SupersededRevision: superseded.Revision, SupersededFileID: superseded.FileID,
			})
		}
	}
	// The HTTP API produces this command only for a revocation while a gateway is down.
	_, shards := w.connectToGroups()
	namespace, err := w.owner.GetNamespace(w.t.Context(), w.namespace)
	require.NoError(w.t, err)
	require.NoError(w.t, shards.RaiseAccountVersion(w.t.Context(), shards.GetShard(w.namespace), namespace.HistoryID, 1))
}

// recordAnswersOfVersion4 records the marks of the namespace, and the forks of one that has seen a restore and a forced recovery.
// A backup device must stay restricted.
func (w *workload) recordAnswersOfVersion4() {
	w.recordQueries(w.owner.Token, http.StatusOK, formatNamespacePath(w.namespace)+"/conflicts?include=superseded")
	w.recordQueries(w.AdminToken, http.StatusOK, formatNamespacePath(homeNamespace)+"/forks")
	backupDevice, err := w.Admin.CreateBackupDevice(w.t.Context(), "admin", "backup host")
	require.NoError(w.t, err)
	w.recordQueries(backupDevice.Token, http.StatusForbidden, formatNamespacePath(homeNamespace)+"/forks")
}
