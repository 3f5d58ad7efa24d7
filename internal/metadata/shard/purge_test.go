package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestConcurrentPurgesWaitAndDoNotFailGarbageCollection(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client := cluster.newClient("gateway")
		var calls errgroup.Group
		for epoch := range uint64(50) {
			calls.Go(func() error { return client.FinishPurges(t.Context(), 0) })
			calls.Go(func() error { return client.RaiseFence(t.Context(), 0, epoch) })
		}
		require.NoError(t, calls.Wait())
	})
}

func TestLeaderFinishesAnInterruptedPurge(t *testing.T) {
	runInCluster(t, func(t *testing.T, cluster *testCluster) {
		client, secret := cluster.newClient("gateway"), block.New([]byte("secret")).Ref
		scope := shard.Scope{Namespace: 99, User: "ada"}
		_, err := client.CreateNamespace(t.Context(), scope, "purged")
		require.NoError(t, err)
		_, err = client.Commit(t.Context(), scope, shard.Commit{
			Operations: []api.Operation{{Op: api.OpPut, Path: "secret", Blocks: []api.BlockClaim{{Ref: secret}}}},
			Pins:       shard.Pins{IsProven: func(block.Ref) bool { return true }},
		})
		require.NoError(t, err)
		_, err = client.Purge(t.Context(), scope, "", "secret")
		require.NoError(t, err)
		cluster.waitUntil("the block has no reference", time.Minute, func() bool {
			references, _, err := client.ListReferences(t.Context(), 0, 0, secret.Hash, secret.Hash, 1)
			return err == nil && len(references) == 0
		})
	})
}
