package statemachine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
)

func TestLargeDeltaIsCompressedOnceAndDecodesUnchanged(t *testing.T) {
	controltest.RunCluster(t, 10, 5, func(t *testing.T, h *controltest.Harness) {
		state := h.Replicas[0].Service.LocalState()
		first, err := state.GetPackedDelta(statemachine.DeltaKey{})
		require.NoError(t, err)
		second, err := state.GetPackedDelta(statemachine.DeltaKey{})
		require.NoError(t, err)
		require.Same(t, &first.Compressed[0], &second.Compressed[0])
		expected := state.SelectMapDelta(0)
		t.Logf("%d partitions: %d bytes, %d compressed", len(expected.Partitions), expected.SizeVT(), len(first.Compressed))
		require.Less(t, len(first.Compressed), expected.SizeVT()/2)

		for _, size := range []int{len(first.Compressed), len(first.Compressed) / 2} {
			body, err := (&controlpb.Changes{CompressedMapDelta: first.Compressed[:size]}).MarshalVT()
			require.NoError(t, err)
			var changes controlpb.Changes
			if err = (control.ChangesReply{Changes: &changes}).UnmarshalVTUnsafe(body); size < len(first.Compressed) {
				require.ErrorContains(t, err, fmt.Sprintf("map delta of %d bytes", size))
			} else {
				require.NoError(t, err)
				require.Equal(t, new(clustermap.Map).WithDelta(expected), new(clustermap.Map).WithDelta(changes.MapDelta))
			}
		}
	})
}

func TestDeltaHoldsOnlyChangedRecords(t *testing.T) {
	controltest.RunCluster(t, 20, 5, func(t *testing.T, h *controltest.Harness) {
		before := h.GetMap()
		h.Storage[0].Stop()
		h.RequireStateAfter(5*time.Second, placement.Down, "storage-0")
		delta := h.Replicas[0].Service.LocalState().SelectMapDelta(before.Version)
		require.Nil(t, delta.Cluster)
		require.Len(t, delta.Nodes, 1)
		require.Len(t, delta.Partitions, before.CountAssignments()["storage-0"])
	})
}
