package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
	"github.com/tessera-drive/tessera/internal/testing/racedetector"
)

const listedShardCount = 4

// delayingTransport delays the answer to each list of namespaces, and never answers for silentShard.
type delayingTransport struct {
	*shardtest.Transport
	silentShard int
	// maxFurtherUsers simulates a full answer.
	maxFurtherUsers int
	listCount       atomic.Int64
}

func (d *delayingTransport) Query(ctx context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	if query.Type != journalpb.Query_LIST_NAMESPACES || query.AllowsStale {
		return d.Transport.Query(ctx, shardIndex, query)
	}
	if d.listCount.Add(1); shardIndex == d.silentShard {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	defer time.Sleep(10 * time.Millisecond)
	query.FurtherUsers = query.FurtherUsers[:min(len(query.FurtherUsers), d.maxFurtherUsers)]
	return d.Transport.Query(ctx, shardIndex, query)
}

func runWithDelayedLists(t *testing.T, transport *delayingTransport, test func(*testing.T, *shard.Client)) {
	defer racedetector.LimitThreads()()
	synctest.Test(t, func(t *testing.T) {
		transport.Transport = shardtest.NewTransport(listedShardCount, time.Now)
		test(t, shard.NewClientWithTransport(transport, func() shard.Cluster {
			return shard.Cluster{ShardCount: listedShardCount, HistoryID: shardtest.HistoryID, Version: api.LatestClusterVersion}
		}))
	})
}

func TestConcurrentListsShareQueriesAndShowEveryEarlierChange(t *testing.T) {
	const userCount, namespaceCount = 40, 10
	for _, maxFurtherUsers := range []int{userCount, 15} {
		transport := &delayingTransport{silentShard: -1, maxFurtherUsers: maxFurtherUsers}
		runWithDelayedLists(t, transport, func(t *testing.T, client *shard.Client) {
			var users sync.WaitGroup
			for index := range uint64(userCount) {
				users.Go(func() {
					random, user := rand.New(rand.NewPCG(index, 0)), fmt.Sprint("user-", index)
					var expected []api.NamespaceID
					for count := range uint64(namespaceCount) {
						time.Sleep(time.Duration(random.IntN(10_000)) * time.Microsecond)
						expected = append(expected, api.NamespaceID(1+index*namespaceCount+count))
						_, err := client.CreateNamespace(t.Context(), shard.Scope{Namespace: expected[count], User: user}, fmt.Sprint("project-", count))
						assert.NoError(t, err)
						namespaces, err := client.ListNamespaces(t.Context(), user)
						assert.NoError(t, err)
						var actual []api.NamespaceID
						for _, namespace := range namespaces {
							actual = append(actual, namespace.ID)
						}
						assert.Equal(t, expected, actual)
					}
				})
			}
			users.Wait()
			require.Less(t, transport.listCount.Load(), int64(userCount*namespaceCount*listedShardCount/5))
		})
	}
}

func TestListThatWaitsForAShardDoesNotHoldUpPartialLists(t *testing.T) {
	runWithDelayedLists(t, &delayingTransport{silentShard: 1}, func(t *testing.T, client *shard.Client) {
		for namespace := range api.NamespaceID(2) {
			_, err := client.CreateNamespace(t.Context(), shard.Scope{Namespace: namespace + 1, User: "ana"}, fmt.Sprint("project-", namespace))
			require.NoError(t, err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var blocked sync.WaitGroup
		blocked.Go(func() {
			_, err := client.ListNamespaces(ctx, "ben")
			assert.ErrorIs(t, err, context.Canceled)
		})
		synctest.Wait()
		for _, isKnownUnreachable := range []bool{true, false} {
			startTime := time.Now()
			list, err := client.ListAvailableNamespaces(t.Context(), "ana", func(shardIndex int) bool { return isKnownUnreachable && shardIndex == 1 })
			require.NoError(t, err)
			require.Equal(t, isKnownUnreachable, time.Since(startTime) < time.Second)
			require.Len(t, list.Namespaces, 2)
			require.Equal(t, []bool{true, true, false}, []bool{list.IsStale, list.Namespaces[0].IsUnavailable, list.Namespaces[1].IsUnavailable})
		}
		cancel()
		blocked.Wait()
	})
}
