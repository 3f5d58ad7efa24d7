// Package namespace_test times operations on a very large namespace through the SDK.
package namespace_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

const fileCount = 1_000_000

// createFiles gives each empty file its own commit. It calls the shard directly to shorten the setup.
func createFiles(b *testing.B, cluster *testcluster.Cluster, scope shard.Scope) {
	const writerCount = 1000
	pool, err := cluster.NewPool()
	require.NoError(b, err)
	defer pool.Close()
	router := route.New(pool, func(uint32) []string { return []string{cluster.ListNodes(node.RoleMetadata)[0].Address} })
	shards := shard.NewClient(pool, router, func() shard.Cluster { return shard.Cluster{ShardCount: 1} })
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() (err error) {
			for index := writer; index < fileCount && err == nil; index += writerCount {
				put := api.Operation{Op: api.OpPut, Path: fmt.Sprintf("frames/%07d.exr", index)}
				_, err = shards.Commit(b.Context(), scope, shard.Commit{Operations: []api.Operation{put}})
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
}

// BenchmarkMillionFiles must run with -benchtime 1x, because each step depends on those before it.
func BenchmarkMillionFiles(b *testing.B) {
	cluster, ctx := testcluster.Start(b, localcluster.Options{ShardCount: 1}), b.Context()
	alice := cluster.CreateDevice("alice", "laptop")
	namespace := cluster.CreateNamespace(alice.Client, "render")
	b.Run("commit", func(b *testing.B) {
		createFiles(b, cluster, shard.Scope{Namespace: namespace, User: "alice", Device: alice.ID})
	})
	b.Run("list", func(b *testing.B) {
		listedCount := 0
		for _, err := range alice.List(ctx, namespace, client.Children, client.Query{Path: "frames"}) {
			require.NoError(b, err)
			listedCount++
		}
		require.Equal(b, fileCount, listedCount)
	})
	b.Run("catch-up", func(b *testing.B) {
		handler := client.WatchHandler{OnEntries: func(event api.WatchEvent) error {
			if event.Entries[len(event.Entries)-1].Seq == fileCount {
				return io.EOF
			}
			return nil
		}}
		require.ErrorIs(b, alice.Watch(ctx, []api.Cursor{{Namespace: namespace}}, handler), io.EOF)
	})
	b.Run("move", func(b *testing.B) {
		_, err := alice.Apply(ctx, namespace, api.Operation{Op: api.OpMove, Path: "frames", BaseRevision: fileCount, Destination: "final"})
		require.NoError(b, err)
	})
	b.Run("backup", func(b *testing.B) {
		require.NoError(b, cluster.Admin.DownloadBackup(ctx, func(body io.Reader) error {
			size, err := io.Copy(io.Discard, body)
			b.ReportMetric(float64(size)/(1<<20), "MiB")
			return err
		}))
	})
}
