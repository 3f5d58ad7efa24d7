package accounts

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

type oldMapControl struct{ Control }

func (oldMapControl) Map() *clustermap.Map {
	return &clustermap.Map{Groups: []clustermap.Group{{Voters: []string{"a"}}, {Voters: []string{"b"}}, {Voters: []string{"c", "d", "e"}}}}
}

func TestOnlyTheVotersOfALiveShardRenewALease(t *testing.T) {
	for liveIndex, expectsRenewal := range []bool{false, true} {
		client, startTime := &Client{control: oldMapControl{}}, time.Now()
		client.hasLoaded.Store(true)
		client.lease.Store(accountLease{})
		client.SetShardProbe(func(_ context.Context, shardIndex int) bool { return shardIndex == liveIndex })
		client.renewLeaseFromGossip(t.Context(), startTime, map[string]bool{"c": true, "d": true})
		require.Equal(t, expectsRenewal, client.lease.Load().startTime.Equal(startTime))
	}
}
