package shard_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardtest"
)

type membershipCounter struct {
	shard.Transport
	membershipCount int
}

func (c *membershipCounter) Query(ctx context.Context, shardIndex int, query *journalpb.Query) (*journalpb.Answer, error) {
	answer, err := c.Transport.Query(ctx, shardIndex, query)
	c.membershipCount += len(answer.GetMemberships())
	return answer, err
}

func TestFindJoinTimeReadsOneMembership(t *testing.T) {
	counter := &membershipCounter{Transport: shardtest.NewTransport(1, time.Now)}
	client := shard.NewClientWithTransport(counter, func() shard.Cluster {
		return shard.Cluster{ShardCount: 1, HistoryID: shardtest.HistoryID, Version: api.LatestClusterVersion}
	})
	for namespace := api.NamespaceID(1); namespace <= 20; namespace++ {
		_, err := client.CreateNamespace(t.Context(), shard.Scope{Namespace: namespace, User: "ana"}, fmt.Sprint("project", namespace))
		require.NoError(t, err)
	}
	for namespace, expectedCount := range map[api.NamespaceID]int{7: 1, 21: 0} {
		counter.membershipCount = 0
		_, isMember, err := client.FindJoinTime(t.Context(), namespace, "ana")
		require.NoError(t, err)
		require.Equal(t, expectedCount == 1, isMember)
		require.Equal(t, expectedCount, counter.membershipCount)
	}
}
