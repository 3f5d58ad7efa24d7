package mapedit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
)

// A cycle with a long grace period that is not due collects epoch GCEpoch - PinExpiryCount - 1.
func TestEpochThatEndsWithinTheGracePeriodDoesNotBecomeCollectable(t *testing.T) {
	current := &clustermap.Map{GCEpoch: 1, GCEpochTime: time.Unix(1_700_000_000, 0), Settings: map[string]string{"gc.grace_period": "2h"}}
	for _, step := range []struct {
		epochAge      time.Duration
		expectedEpoch uint64
	}{{time.Second, 0}, {2 * time.Hour, 2}, {time.Second, 2}, {time.Hour, 2}, {3 * time.Hour, 5}} {
		next := NewBuilder(current, current.GCEpochTime.Add(step.epochAge))
		require.NoError(t, next.advanceGCEpoch(current.GCEpoch))
		require.Equal(t, current.GCEpoch+1, next.GCEpoch)
		require.Equal(t, step.expectedEpoch, next.GCEpoch-next.PinExpiryCount-1, "after epoch %d", current.GCEpoch)
		current = &next.Map
	}
}
