package shard_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestConcurrentCommitsHaveIndependentVerdicts(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		const pathCount, writersPerPath = 200, 3
		client := cluster.newClient("gateway")
		var acceptedCounts [pathCount]atomic.Int32
		var writers sync.WaitGroup
		for index := range pathCount * writersPerPath {
			writers.Go(func() {
				path := fmt.Sprint("d/", index%pathCount)
				seq, err := createFile(t.Context(), client, path)
				if err != nil {
					assert.Equal(t, api.CodeConflict, api.GetCode(err))
					return
				}
				acceptedCounts[index%pathCount].Add(1)
				file, err := client.StatFile(t.Context(), owner, shard.Selector{Path: path})
				assert.NoError(t, err)
				assert.Equal(t, seq, file.Revision)
			})
		}
		writers.Wait()
		for index := range acceptedCounts {
			require.EqualValues(t, 1, acceptedCounts[index].Load())
		}
		entries, err := client.ReadJournal(t.Context(), owner, 0, 0, 0)
		require.NoError(t, err)
		require.Len(t, entries.Entries, pathCount)
	})
}

func TestCommitWithLostReplyIsAppliedOnce(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client, leader := cluster.newClient("gateway"), cluster.findLeader()
		feed := cluster.recordFeed(cluster.newClient("watcher"))
		feed.requireDelivery(client)
		cluster.network.SetBlocked(leader, "gateway", true)
		var writer sync.WaitGroup
		writer.Go(func() {
			seq, err := createFile(t.Context(), client, "f")
			assert.NoError(t, err)
			assert.EqualValues(t, 2, seq)
		})
		cluster.waitUntil("the first attempt is applied", time.Second, func() bool { return feed.lastSeq.Load() == 2 })
		cluster.setPartitioned(leader, true, cluster.addresses...)
		writer.Wait()
	})
}

func TestDeposedLeaderAnswersNoReads(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		reader, leader := cluster.newClient("reader"), cluster.findLeader()
		_, err := reader.GetNamespace(t.Context(), owner)
		require.NoError(t, err)
		cluster.setPartitioned("reader", true, cluster.addresses...)
		cluster.setPartitioned(leader, true, cluster.addresses...)
		cluster.setPartitioned(leader, false, "reader")

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err = reader.GetNamespace(ctx, owner)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLongBlockListIsStagedInPages(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient("gateway")
		// 1,000 pages describe a million blocks. Four distinct ones keep the test fast.
		blocks := make(block.List, 4*block.PageLength)
		for index := range blocks {
			blocks[index] = block.New(binary.BigEndian.AppendUint32(nil, uint32(index))).Ref
		}
		put := api.Operation{Op: api.OpPut, Path: "render.mov"}
		for page := range blocks.Pages() {
			hash, err := client.StagePage(t.Context(), owner, page, shard.Pins{IsProven: func(block.Ref) bool { return true }})
			require.NoError(t, err)
			for range 250 {
				put.Pages = append(put.Pages, hash)
			}
		}
		_, err := client.Commit(t.Context(), owner, shard.Commit{Operations: []api.Operation{put}})
		require.NoError(t, err)

		file, content, err := client.OpenFile(t.Context(), owner, shard.Selector{Path: put.Path})
		require.NoError(t, err)
		require.Equal(t, 1000*block.PageLength, content.BlockCount)
		require.Equal(t, 250*blocks.Size(), file.Size)
		require.Equal(t, block.ComputeContentID(put.Pages), content.ID)
	})
}
