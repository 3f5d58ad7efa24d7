package formats

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

var shapesOfVersion3 = slices.Concat(
	prefixWords("client key ", "p"),
	[]string{"table key Y", "backup key Y", "ticket-keys encrypted_keys", "file revocations", "file segments/trash+*"},
)

// writeCommandsOfVersion3 performs the changes that version 2 lacks.
func (w *workload) writeCommandsOfVersion3() {
	w.writeFile("Cherokee \u13a0\uab70", 0, 23)
}

// writeVacatedPaths makes the client at root record a remote deletion, a remote move and a local deletion.
func (w *workload) writeVacatedPaths(root string) {
	deleted, moved := w.writeFile("deleted", 0, 10), w.writeFile("moved", 0, 10)
	runCLI(w.t, w.Cluster, "sync", "admin", root, "--once")
	w.applyOperations(
		api.Operation{Op: api.OpDelete, Path: "deleted", BaseRevision: deleted.Revision},
		api.Operation{Op: api.OpMove, Path: "moved", BaseRevision: moved.Revision, Destination: "destination"},
	)
	runCLI(w.t, w.Cluster, "sync", "admin", root, "--once")
	require.NoError(w.t, os.Remove(filepath.Join(root, "destination")))
}

// fillTrash leaves a purged block in the trash of its storage nodes.
func (w *workload) fillTrash() {
	w.writeFile("trashed", 0, 29)
	_, err := w.Admin.Purge(w.t.Context(), w.namespace, "trashed")
	require.NoError(w.t, err)
	runCLI(w.t, w.Cluster, "cluster", "set", "gc.trash_period="+lifetime.String())
	runCLI(w.t, w.Cluster, "gc", "run", "--quick", "--grace-period", "0s")
}
