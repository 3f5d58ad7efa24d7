package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

func TestLargeDeltaIsCompressedOnceAndDecodesUnchanged(t *testing.T) {
	runCluster(t, 10, 5, func(t *testing.T, h *harness) {
		state := h.replicas[0].service.state.Load()
		first, err := state.getPackedDelta(deltaKey{})
		require.NoError(t, err)
		second, err := state.getPackedDelta(deltaKey{})
		require.NoError(t, err)
		require.Same(t, &first.compressed[0], &second.compressed[0])
		expected := state.selectMapDelta(0)
		t.Logf("%d partitions: %d bytes, %d compressed", len(expected.Partitions), expected.SizeVT(), len(first.compressed))
		require.Less(t, len(first.compressed), expected.SizeVT()/2)

		for _, size := range []int{len(first.compressed), len(first.compressed) / 2} {
			body, err := (&controlpb.Changes{CompressedMapDelta: first.compressed[:size]}).MarshalVT()
			require.NoError(t, err)
			var changes controlpb.Changes
			if err = (changesReply{&changes}).UnmarshalVTUnsafe(body); size < len(first.compressed) {
				require.ErrorContains(t, err, fmt.Sprintf("map delta of %d bytes", size))
			} else {
				require.NoError(t, err)
				require.Equal(t, new(clustermap.Map).WithDelta(expected), new(clustermap.Map).WithDelta(changes.MapDelta))
			}
		}
	})
}
