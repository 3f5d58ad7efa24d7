package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

// countAdmittedUploads starts uploadCount PUTs of contentLength bytes that do not finish, for a congested namespace and shard.
func countAdmittedUploads(t *testing.T, uploadCount int, contentLength int64) int64 {
	controller := admission.NewController(admission.Config{
		GetMaxRequests: func() int64 { return 1 << 20 }, GetTargetLatency: func() time.Duration { return 200 * time.Millisecond },
		GetDelay: func(resource admission.Resource) time.Duration {
			if resource.Kind == admission.KindNamespace || resource.Kind == admission.KindShard {
				return time.Hour
			}
			return 0
		},
	})
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tasks.Go(func() { _ = controller.Run(ctx) })
	var admittedCount atomic.Int64
	handler := &Handler{shards: shardtest.NewClient(1, time.Now), members: newKnownMembers(), admission: controller, files: &files.Service{}}
	route := &endpoint{isCommit: true, writesBlocks: true, isDetached: true, handle: func(_ *Handler, ctx context.Context, _ *call) error {
		admittedCount.Add(1)
		<-ctx.Done()
		return nil
	}}
	for range uploadCount {
		upload := &call{handler: handler, access: accessPublic, request: httptest.NewRequest(http.MethodPut, "/", nil), namespace: api.NamespaceID(1).String()}
		upload.request.ContentLength = contentLength
		tasks.Go(func() { _ = handler.runAdmitted(ctx, route, upload) })
		time.Sleep(100 * time.Millisecond)
	}
	return admittedCount.Load()
}

// It is the regression test of T104.
func TestLongUploadsTakeNoCreditOfTheirNamespaceAndShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadCount = 20
		require.EqualValues(t, uploadCount, countAdmittedUploads(t, uploadCount, 1<<30))
		require.EqualValues(t, uploadCount, countAdmittedUploads(t, uploadCount, -1))
		require.Less(t, countAdmittedUploads(t, uploadCount, 1000), int64(uploadCount))
	})
}
