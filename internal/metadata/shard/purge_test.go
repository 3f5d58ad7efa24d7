package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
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
