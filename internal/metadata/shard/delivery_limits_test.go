package shard_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// limitedFeed is a gateway that limits the namespace of owner.
type limitedFeed struct {
	client                      *shard.Client
	filter                      *shard.FeedFilter
	stop                        context.CancelFunc
	receivedBytes, omittedBytes atomic.Int64
}

func (c *testCluster) startLimitedFeed(address string, bytesPerSecond uint64) *limitedFeed {
	ctx, cancel := context.WithCancel(c.t.Context())
	feed := &limitedFeed{client: c.newClient(address), filter: shard.NewFeedFilter(), stop: cancel}
	feed.filter.AddNamespace(owner.Namespace)
	c.goroutines.Go(func() {
		feed.client.Subscribe(ctx, 0, feed.filter, func(batch *shard.FeedBatch) {
			for _, entry := range batch.Entries {
				feed.receivedBytes.Add(int64(wire.EntryHeaderSize + len(entry.Encoded)))
			}
			for _, omission := range batch.Omissions {
				feed.omittedBytes.Add(int64(omission.Size))
			}
		})
	})
	time.Sleep(time.Second)
	feed.filter.SetDeliveryLimits(map[api.NamespaceID]uint64{owner.Namespace: bytesPerSecond})
	time.Sleep(time.Second)
	return feed
}

// newImport returns a commit whose entry has about 800 bytes for each file, several times the size of its operations.
func newImport(t *testing.T, client *shard.Client, fileCount int) func(name string) shard.Commit {
	directory := api.Operation{Op: api.OpMkdir, Path: strings.Repeat("/"+strings.Repeat("d", 240), 3)[1:]}
	created, err := client.Commit(t.Context(), owner, shard.Commit{Operations: []api.Operation{directory}})
	require.NoError(t, err)
	return func(name string) (commit shard.Commit) {
		for index := range fileCount {
			commit.Operations = append(commit.Operations, api.Operation{Op: api.OpPut, ParentID: created.Files[0].FileID, Path: fmt.Sprint(name, "-", index)})
		}
		return commit
	}
}

func TestImportFollowsTheLowestDeliveryLimitWithoutDelayingOthers(t *testing.T) {
	const limit, duration = 200 << 10, 6 * time.Second
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		writer, other := cluster.newClient("writer"), shard.Scope{Namespace: 8, User: owner.User}
		_, err := writer.CreateNamespace(t.Context(), other, "other")
		require.NoError(t, err)
		newCommit := newImport(t, writer, 40)
		_, slow := cluster.startLimitedFeed("fast", 100*limit), cluster.startLimitedFeed("slow", limit)
		var importers sync.WaitGroup
		deadline := time.Now().Add(duration)
		for importer := range 6 {
			importers.Go(func() {
				for index := 0; time.Now().Before(deadline); index++ {
					_, err := writer.Commit(t.Context(), owner, newCommit(fmt.Sprint(importer, "-", index)))
					assert.NoError(t, err)
				}
			})
		}
		time.Sleep(duration / 2)
		require.Greater(t, slow.client.GetNamespaceWait(owner.Namespace, false), 500*time.Millisecond)
		require.Zero(t, slow.client.GetNamespaceWait(owner.Namespace, true))
		require.Zero(t, slow.client.GetNamespaceWait(other.Namespace, false))
		require.Less(t, slow.client.GetShardWait(0), 10*time.Millisecond)

		startTime := time.Now()
		_, err = writer.Commit(t.Context(), other, shard.Commit{Operations: []api.Operation{{Op: api.OpPut, Path: "notes"}}})
		require.NoError(t, err)
		require.NoError(t, writer.SetMember(t.Context(), owner, "eric", api.RoleViewer))
		_, err = createFile(t.Context(), writer, "notes")
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 50*time.Millisecond)

		time.Sleep(time.Until(deadline))
		require.InEpsilon(t, limit*duration.Seconds(), slow.receivedBytes.Load(), 0.15)
		importers.Wait()
	})
}

func TestCommitWithoutCreditIsRefusedUntilItsLimitEnds(t *testing.T) {
	for name, endLimit := range map[string]func(*testCluster, *limitedFeed){
		"the feed ends": func(_ *testCluster, feed *limitedFeed) { feed.stop() },
		"the gateway falls silent": func(cluster *testCluster, _ *limitedFeed) {
			for _, address := range cluster.addresses {
				cluster.network.SetBlocked("slow", address, true)
			}
			time.Sleep(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, cluster *testCluster) {
				writer := cluster.newClient("writer")
				newCommit := newImport(t, writer, 400)
				feed := cluster.startLimitedFeed("slow", 1000)
				_, err := writer.Commit(t.Context(), owner, newCommit("first"))
				require.NoError(t, err)
				time.Sleep(5 * time.Second) // A limit that is renewed does not expire.
				_, err = writer.Commit(t.Context(), owner, newCommit("second"))
				require.Equal(t, api.CodeOverloaded, api.GetCode(err))
				require.Greater(t, feed.omittedBytes.Load(), int64(256<<10))
				require.Zero(t, feed.receivedBytes.Load())
				smallSeq, err := createFile(t.Context(), writer, "notes")
				require.NoError(t, err)

				endLimit(cluster, feed)
				result, err := writer.Commit(t.Context(), owner, newCommit("second"))
				require.NoError(t, err)
				require.Equal(t, smallSeq+1, result.Seq)
			})
		})
	}
}

func TestSmallSavesAloneStayWithinTheLimit(t *testing.T) {
	const limit, duration = 20 << 10, 5 * time.Second
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		writer := cluster.newClient("writer")
		newCommit := newImport(t, writer, 1)
		feed := cluster.startLimitedFeed("slow", limit)
		for index, startTime := 0, time.Now(); time.Since(startTime) < duration; index++ {
			_, err := writer.Commit(t.Context(), owner, newCommit(fmt.Sprint(index)))
			require.NoError(t, err)
		}
		require.InEpsilon(t, limit*duration.Seconds(), feed.receivedBytes.Load(), 0.1)
	})
}

func TestShardWaitRisesWhileTheFeedIsSilent(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		feed := cluster.startLimitedFeed("watcher", 1<<30)
		require.Less(t, feed.client.GetShardWait(0), 10*time.Millisecond)
		cluster.setPartitioned("watcher", true, cluster.addresses...)
		time.Sleep(2 * time.Second)
		require.Greater(t, feed.client.GetShardWait(0), time.Second)
		cluster.setPartitioned("watcher", false, cluster.addresses...)
		cluster.waitUntil("the wait falls", time.Minute, func() bool { return feed.client.GetShardWait(0) < 10*time.Millisecond })
	})
}
