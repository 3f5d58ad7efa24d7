package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgeDelayFollowsTheClusterButNotOneGraduallySlowingNode(t *testing.T) {
	var oneSlowNode, allSlowNodes latencyEstimator
	for latency := 5 * time.Millisecond; latency <= 500*time.Millisecond; latency += time.Millisecond {
		allSlowNodes.observe(latency)
		oneSlowNode.observe(latency)
		oneSlowNode.observe(5 * time.Millisecond)
	}
	require.Less(t, oneSlowNode.getHedgeDelay(0), 100*time.Millisecond)
	require.Greater(t, allSlowNodes.getHedgeDelay(0), 500*time.Millisecond)
}
