package leader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

func TestFirstMapBelowTheVersionOfTheShardsIsRefused(t *testing.T) {
	service := NewService(&node.Runtime{Server: rpc.NewServer(rpc.ServerOptions{})})
	service.GetShardVersion = func() uint32 { return 4 }
	for _, finalizedVersion := range []uint32{0, 4, 5} {
		delta := &controlpb.MapDelta{
			Version: 1, Cluster: &controlpb.Cluster{HistoryId: "restored", FinalizedVersion: finalizedVersion},
			Nodes: slices.Repeat([]*controlpb.Node{{Id: "storage"}}, 100),
		}
		encoded, err := delta.MarshalVT()
		require.NoError(t, err)
		for _, command := range []*controlpb.Command{{MapDelta: delta}, {DeltaFragment: &controlpb.DeltaFragment{Data: encoded[:len(encoded)/2]}}} {
			require.Equal(t, finalizedVersion < 4, service.checkFirstMap(command) != nil, finalizedVersion)
		}
	}
}
