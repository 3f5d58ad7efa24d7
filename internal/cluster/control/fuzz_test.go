package control

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

func FuzzChangesReplyExpandsCompressedDelta(f *testing.F) {
	packed, err := PackDelta(&controlpb.MapDelta{Version: 2, Nodes: []*controlpb.Node{{Id: strings.Repeat("a", minCompressedDeltaSize)}}})
	require.NoError(f, err)
	seed, err := (&controlpb.Changes{HistoryId: "history", CompressedMapDelta: packed.Compressed}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		reply := ChangesReply{&controlpb.Changes{}}
		if reply.UnmarshalVTUnsafe(body) == nil && len(reply.CompressedMapDelta) > 0 {
			require.NotNil(t, reply.MapDelta)
		}
	})
}
