package upgrade

import (
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// saveUnderAQuota commits more pages than a command of version 5 counts, so that version reserves the others under the key q.
// The reservations overlap, and their sum exceeds the quota. An earlier version must store neither them nor the size of a page.
func (s commandSession) saveUnderAQuota() {
	const pageCount, contentBytes = 36, 2 * blockSize
	namespace := s.CreateNamespace(s.owner, s.name+" quota")
	_, err := s.administrator.UpdateNamespace(s.ctx, namespace, api.UpdateNamespaceRequest{QuotaBytes: new(int64(contentBytes))})
	require.NoError(s.t, err)
	blocks := []block.Block{block.New(testcluster.GenerateContent(1, blockSize)), block.New(testcluster.GenerateContent(2, blockSize))}
	tokens, err := s.owner.UploadBlocks(s.ctx, namespace, blocks)
	require.NoError(s.t, err)
	put := api.Operation{Op: api.OpPut, Path: "master.mov"}
	for index := range pageCount {
		claims := slices.Repeat([]api.BlockClaim{{Ref: blocks[0].Ref, Token: tokens[0]}}, block.PageLength)
		claims[index] = api.BlockClaim{Ref: blocks[1].Ref, Token: tokens[1]}
		page, err := s.owner.StagePage(s.ctx, namespace, claims)
		require.NoError(s.t, err)
		put.Pages = append(put.Pages, page)
	}
	_, err = s.owner.Apply(s.ctx, namespace, put)
	require.NoError(s.t, err)
	testcluster.WaitUntil(s.t, "the usage is exact", func() bool {
		summary, err := s.administrator.GetNamespaceSummary(s.ctx, namespace)
		return err == nil && *summary.StoredBytes == contentBytes
	})
	_, err = s.owner.WriteFile(s.ctx, namespace, "refused", 0, []byte("x"))
	require.Equal(s.t, api.CodeQuotaExceeded, api.GetCode(err), "%v", err)
}
