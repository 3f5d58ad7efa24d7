package channel

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// It is a regression test of X128.
func TestDeviceRetriesOneOfItsSubscriptionsDuringAnOutage(t *testing.T) {
	t.Parallel()
	const namespaceCount, retryCount, minRetryDelay = 30, 6, 300 * time.Millisecond
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, MetadataNodeCount: 3, GatewayCount: 1})
	cursors := make([]api.Cursor, namespaceCount)
	for index := range cursors {
		cursors[index].Namespace = cluster.CreateNamespace(cluster.Admin, fmt.Sprint("project-", index))
	}
	var mutex sync.Mutex
	var refusalTimes []time.Time
	seqs := map[api.NamespaceID]api.Seq{}
	waitUntil := func(description string, isMet func() bool) {
		testcluster.WaitUntil(t, description, func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			return isMet()
		})
	}
	sdk := cluster.Connect(cluster.AdminToken, cluster.Gateways...)
	go func() {
		_ = sdk.Watch(t.Context(), cursors, client.WatchHandler{ // It ends with the test.
			OnEntries: func(event api.WatchEvent) error {
				mutex.Lock()
				defer mutex.Unlock()
				seqs[event.Namespace] = event.Entries[len(event.Entries)-1].Seq
				return nil
			},
			OnConnectionChange: func(err error) {
				mutex.Lock()
				defer mutex.Unlock()
				if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && problem.Detail == accounts.ErrAccountLeaseExpired.Detail {
					refusalTimes = append(refusalTimes, time.Now())
				}
			},
		})
	}()
	requireDeliveries := func() {
		for _, cursor := range cursors {
			seq := writeNewFile(t, cluster.Admin, cursor.Namespace)
			waitUntil("the save is delivered", func() bool { return seqs[cursor.Namespace] >= seq })
		}
	}
	requireDeliveries()

	metadataNodes := cluster.ListNodes(node.RoleMetadata)
	require.NoError(t, localcluster.ForEachNode(metadataNodes, (*localcluster.Node).Pause))
	// Each subscription is refused once. The first member of the retry group may be refused again meanwhile, so only a later run of refusals counts.
	waitUntil("successive refusals are a retry delay apart", func() bool {
		count := len(refusalTimes)
		for index := max(count-retryCount, 1); index < count; index++ {
			if refusalTimes[index].Sub(refusalTimes[index-1]) < minRetryDelay {
				return false
			}
		}
		return count > retryCount
	})
	require.NoError(t, localcluster.ForEachNode(metadataNodes, (*localcluster.Node).Resume))
	cluster.WaitUntilHealthy()
	requireDeliveries()
}
