package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/latency"
)

func TestNoDeviceIsBalancedDuringAMassReconnection(t *testing.T) {
	peer := newPeer(0, 10*time.Millisecond, 100)
	peer.Gateway.Url = "peer"
	balancer, startTime := channelBalancer{}, time.Unix(1e9, 0)
	updatePlan := func(elapsed time.Duration, isInStorm bool) balancingPlan {
		return balancer.updatePlan(startTime.Add(elapsed), isInStorm, 1100, 100*time.Millisecond, latency.Table{peer})
	}
	expected := balancingPlan{moveCount: 11, emptiestURL: "peer", diversionURLs: []string{"peer"}}
	require.Equal(t, expected, updatePlan(0, false))
	require.Zero(t, updatePlan(time.Millisecond, true))
	require.Zero(t, updatePlan(busyMemory, false), "the peers' reports are from the storm")
	require.Equal(t, expected, updatePlan(time.Millisecond+busyMemory, false))
}
