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
	[]string{"file identity+5+*", "digest of an import", "PageHeader.uncounted_size", "client key O", "backup key q"},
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

// stageReservedPages stages more pages than a commit counts. The leader's next round replaces their reservations,
// so the backup must follow commitPages at once. If it is too late, the fixture lacks a shape and must be written again.
func (w *workload) stageReservedPages() (commitPages func()) {
	const pageCount = 64
	t, ctx := w.t, w.t.Context()
	owner := w.CreateDevice(w.name+"-reserving", "laptop")
	namespace := w.CreateNamespace(owner.Client, w.name+" reservations")
	_, err := w.Admin.UpdateNamespace(ctx, namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(1 << 30))})
	require.NoError(t, err)
	blocks := []block.Block{block.New(w.generateContent(7)), block.New(w.generateContent(11))}
	tokens, err := owner.UploadBlocks(ctx, namespace, blocks)
	require.NoError(t, err)
	put := api.Operation{Op: api.OpPut, Path: "reserved"}
	for index := range pageCount {
		claims := slices.Repeat([]api.BlockClaim{{Ref: blocks[0].Ref, Token: tokens[0]}}, block.PageLength)
		claims[index] = api.BlockClaim{Ref: blocks[1].Ref, Token: tokens[1]}
		page, err := owner.StagePage(ctx, namespace, claims)
		require.NoError(t, err)
		put.Pages = append(put.Pages, page)
	}
	return func() {
		_, err := owner.Apply(ctx, namespace, put)
		require.NoError(t, err)
	}
}
