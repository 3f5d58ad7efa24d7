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
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

// It is the regression test of X126. No member has made an earlier request.
func TestFirstDownloadsOfMembersTakeOnlyTheShareOfTheirNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxRequests, namespace = 16, api.NamespaceID(1)
		controller := admission.NewController(admission.Config{GetMaxRequests: func() int64 { return maxRequests }})
		handler := &Handler{shards: shardtest.NewClient(1, time.Now), members: newKnownMembers(), admission: controller, files: &files.Service{}}
		var runningCount atomic.Int64
		route := &endpoint{class: workclass.Bulk, isDetached: true, handle: func(_ *Handler, ctx context.Context, download *call) error {
			return download.streamBlocks(ctx, nil, nil, func(files.Sink) error {
				runningCount.Add(1)
				<-ctx.Done()
				return nil
			})
		}}
		var downloads sync.WaitGroup
		defer downloads.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range maxRequests {
			download := &call{handler: handler, access: accessPublic, request: httptest.NewRequest(http.MethodGet, "/", nil), namespace: namespace.String(), startTime: time.Now()}
			download.identity.User, download.scope.Namespace = string(rune('a'+index)), namespace
			downloads.Go(func() { _ = handler.runAdmitted(ctx, route, download) })
			synctest.Wait()
		}
		require.EqualValues(t, maxRequests/2, runningCount.Load())
		require.EqualValues(t, maxRequests/2, controller.GetRequestCount())
	})
}
