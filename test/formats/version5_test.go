package formats

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// shapesOfVersion5 belong to cluster version 5, and to version 6 of the sync state.
var shapesOfVersion5 = slices.Concat(
	prefixWords("WebDAVState.", "failed_upload_revision failed_upload_unix_nano"),
	[]string{"file identity+5+*", "digest of an import", "PageHeader.uncounted_size", "client key O"},
)

// writeFailedUpload sends the command with which a gateway records a failed WebDAV upload.
func (w *workload) writeFailedUpload() {
	_, shards := w.connectToGroups()
	file := w.writeFile("failed upload", 0, 5)
	require.NoError(w.t, shards.UpdateWebDAVState(w.t.Context(), shard.Scope{Namespace: w.namespace, User: w.name + "-editor", Device: w.editor.ID},
		&shard.WebDAVCommand{FileId: uint64(file.FileID), FailedUploadRevision: uint64(file.Revision)}))
}

// writePageUnderAQuota stages a page in a namespace of its own.
func (w *workload) writePageUnderAQuota() {
	namespace := w.CreateNamespace(w.owner.Client, w.name+" quota")
	_, err := w.Admin.UpdateNamespace(w.t.Context(), namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(1 << 30))})
	require.NoError(w.t, err)
	limited := workload{fixtureWriter: w.fixtureWriter, owner: w.owner, namespace: namespace}
	limited.writeFile("paged", 0, (block.PageLength+1)*blockSize)
}
