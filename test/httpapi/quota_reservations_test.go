package httpapi

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// Only the last two pages of the file have its second block. Both are reserved, so the commit charges that block twice.
func TestLeaderReplacesQuotaReservationsByTheExactUsage(t *testing.T) {
	t.Parallel()
	const blockSize, pageCount = 100, 36
	cluster := testcluster.Start(t, localcluster.Options{})
	administrator := newAdministrator(t, cluster)
	id, prefix := administrator.createNamespace()
	administrator.send("PATCH", prefix, object{"quota_bytes": 1 << 30}).requireStatus(200)
	var claims []object
	for index := range 3 {
		claims = append(claims, administrator.uploadBlock(prefix, testcluster.GenerateContent(index, blockSize)))
	}
	var pages []any
	for index := range pageCount {
		pageClaims := slices.Repeat(claims[:1], block.PageLength)
		if pageClaims[index] = claims[2]; index >= pageCount-2 {
			pageClaims[index] = claims[1]
		}
		pages = append(pages, administrator.send("POST", prefix+"/pages", object{"blocks": pageClaims}).requireJSON(200)["page"])
	}
	administrator.commit(prefix, object{"op": "put", "path": "master.mov", "pages": pages}).requireStatus(200)
	namespace, err := api.ParseNamespaceID(id)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		summary, err := cluster.Admin.GetNamespaceSummary(t.Context(), namespace)
		require.NoError(collect, err)
		require.Equal(collect, new(int64(len(claims)*blockSize)), summary.StoredBytes)
	}, time.Minute, 100*time.Millisecond)
}

func TestLargeFileThatRepeatsItsBlocksNeedsOnlyTheirSizeInTheQuota(t *testing.T) {
	t.Parallel()
	const blockSize, pageCount, exactPageCount = 100, 40, 33
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 8})
	administrator := newAdministrator(t, cluster)
	_, prefix := administrator.createNamespace()
	setQuota := func(byteCount int) {
		administrator.send("PATCH", prefix, object{"quota_bytes": byteCount}).requireStatus(200)
	}
	setQuota(1 << 30)
	var claims []object
	for index := range 3 {
		claims = append(claims, administrator.uploadBlock(prefix, testcluster.GenerateContent(index, blockSize)))
	}
	var pages []any
	for index := range pageCount {
		pageClaims := slices.Repeat(claims[:1], block.PageLength)
		if pageClaims[index] = claims[1]; index >= exactPageCount { // Only reserved pages have the last block.
			pageClaims[index] = claims[2]
		}
		pages = append(pages, administrator.send("POST", prefix+"/pages", object{"blocks": pageClaims}).requireJSON(200)["page"])
	}
	put := object{"op": "put", "path": "master.mov", "pages": pages}
	setQuota(len(claims)*blockSize - 1)
	administrator.commit(prefix, put).requireProblem(507, "quota_exceeded")
	setQuota(len(claims) * blockSize)
	administrator.commit(prefix, put).requireStatus(200)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.EqualValues(collect, len(claims)*blockSize, administrator.send("GET", prefix+"/summary", nil).requireJSON(200)["stored_bytes"])
	}, time.Minute, 100*time.Millisecond)
}
