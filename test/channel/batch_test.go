package channel

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func countWatchRequests(t *testing.T, gateway *localcluster.Node) (count int) {
	response, err := http.Get("http://" + gateway.MonitoringAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if _, value, isFound := strings.Cut(string(metrics), `tessera_gateway_request_duration_seconds_count{endpoint="GET /v1/watch"}`); isFound {
		_, err = fmt.Sscan(value, &count)
		require.NoError(t, err)
	}
	return count
}

func TestSubscriptionsOfADeviceCostOneRequestAndAreRefusedSeparately(t *testing.T) {
	t.Parallel()
	const namespaceCount = 30
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, MetadataNodeCount: 3, GatewayCount: 1})
	account := cluster.CreateDevice("ana", "laptop")
	var cursors []api.Cursor
	for index := range namespaceCount {
		cursors = append(cursors, api.Cursor{Namespace: cluster.CreateNamespace(cluster.Admin, fmt.Sprint("project-", index), "ana")})
		writeNewFile(t, cluster.Admin, cursors[index].Namespace)
	}
	expectedRefusals := map[api.Cursor]api.Code{
		{Namespace: cluster.CreateNamespace(cluster.Admin, "private")}:                           api.CodeNamespaceNotFound,
		{Namespace: cluster.CreateNamespace(cluster.Admin, "empty", "ana"), Seq: 1}:              api.CodeFutureCursor,
		{Namespace: cluster.CreateNamespace(cluster.Admin, "restored", "ana"), HistoryID: "old"}: api.CodeHistoryMismatch,
	}
	d := newDevice(t, cluster, account.Token, cluster.Gateways...)
	for _, cursor := range cursors {
		d.watcher.Add(cursor)
	}
	for cursor := range expectedRefusals {
		d.watcher.Add(cursor)
	}
	d.startWatcher(t)

	for _, cursor := range cursors {
		d.waitForSeq(t, cursor.Namespace, 1)
	}
	for cursor, expected := range expectedRefusals {
		testcluster.WaitUntil(t, "the cursor is refused with "+string(expected), func() bool {
			_, refusal := d.getState(cursor.Namespace)
			return api.GetCode(refusal) == expected
		})
	}
	// A stall of the machine adds retries, but not one request for each namespace.
	requestCount := countWatchRequests(t, cluster.FindNode("gateway-0"))
	require.Positive(t, requestCount)
	require.Less(t, requestCount, namespaceCount)

	require.NoError(t, cluster.Admin.RemoveMember(t.Context(), cursors[0].Namespace, "ana"))
	testcluster.WaitUntil(t, "the removed member's subscription ends", func() bool {
		_, refusal := d.getState(cursors[0].Namespace)
		return api.GetCode(refusal) == api.CodeNamespaceNotFound
	})
	d.waitForSeq(t, cursors[1].Namespace, writeNewFile(t, cluster.Admin, cursors[1].Namespace))
}
