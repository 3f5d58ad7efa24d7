package gc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/gc/gcpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// FuzzDecodeWindow checks that an accepted window protects each block that it lists.
func FuzzDecodeWindow(f *testing.F) {
	f.Add(make([]byte, block.HashSize), bytes.Repeat([]byte{0xff}, block.HashSize), block.List{{Hash: block.Hash{1}, Size: 1}, {Hash: block.Hash{2}, Size: 1}}.Pack())
	f.Fuzz(func(t *testing.T, firstHash, lastHash, refs []byte) {
		window, err := decodeWindow(&gcpb.MarkRequest{FirstHash: firstHash, LastHash: lastHash, Refs: refs})
		if err != nil {
			require.Equal(t, rpc.InvalidArgument, rpc.GetCode(err))
			return
		}
		for packed := range slices.Chunk(refs, block.PackedRefSize) {
			require.True(t, window.Contains(block.UnpackRef(packed).Hash))
		}
	})
}
