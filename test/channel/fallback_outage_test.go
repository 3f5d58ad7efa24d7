package channel

import (
	"context"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestWatchOverHTTPContinuesWhileAnotherShardHasNoQuorum(t *testing.T) {
	t.Parallel()
	options := testcluster.ShardOutageOptions
	options.IsPlaintext = true
	cluster := testcluster.Start(t, options)
	outage := cluster.PlanShardOutage()
	var cursors []api.Cursor
	for prefix, shard := range []int{outage.AvailableShard, outage.UnavailableShard} {
		namespace, err := cluster.Admin.ResolveNamespace(t.Context(), cluster.CreateNamespaceInShard(cluster.Admin, strconv.Itoa(prefix), shard))
		require.NoError(t, err)
		cursors = append(cursors, api.Cursor{Namespace: namespace.ID})
	}
	gatewayURL, err := url.Parse(cluster.Gateways[0])
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(gatewayURL)
		request.Out.Header.Del("Upgrade")
	}})
	defer proxy.Close()

	var isConnected atomic.Bool
	var eventCount atomic.Int32
	var watch sync.WaitGroup
	defer watch.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sdk := cluster.Connect(cluster.AdminToken, proxy.URL)
	watch.Go(func() {
		assert.ErrorIs(t, sdk.Watch(ctx, cursors, client.WatchHandler{
			OnEntries:          func(api.WatchEvent) error { eventCount.Add(1); return nil },
			OnConnectionChange: func(err error) { isConnected.Store(err == nil) },
		}), context.Canceled)
	})
	requireDelivery := func(index int32) {
		_, err := cluster.Admin.WriteFile(ctx, cursors[index].Namespace, "notes", 0, nil)
		require.NoError(t, err)
		testcluster.WaitUntil(t, "the entry is delivered", func() bool { return eventCount.Load() == index+1 })
	}
	testcluster.WaitUntil(t, "the watch is connected", isConnected.Load)
	require.NoError(t, localcluster.ForEachNode(outage.Nodes, (*localcluster.Node).Kill))
	testcluster.WaitUntil(t, "the watch reports the outage", func() bool { return !isConnected.Load() })
	requireDelivery(0)
	cluster.StartNodes(outage.Nodes...)
	requireDelivery(1)
	testcluster.WaitUntil(t, "the watch is connected again", isConnected.Load)
}
