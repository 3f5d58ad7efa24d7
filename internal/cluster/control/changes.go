package control

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// minCompressedDeltaSize is the encoded size from which a delta is sent compressed.
const minCompressedDeltaSize = 8 << 10

// PackedDelta has at most one of its fields.
type PackedDelta struct {
	Plain      *controlpb.MapDelta
	Compressed []byte
}

// PackDelta returns the wire form of delta, which ChangesReply decodes.
func PackDelta(delta *controlpb.MapDelta) (PackedDelta, error) {
	if delta.SizeVT() < minCompressedDeltaSize {
		return PackedDelta{Plain: delta}, nil
	}
	var compressed bytes.Buffer
	encoded, encodingError := delta.MarshalVT()
	writer, err := flate.NewWriter(&compressed, flate.BestSpeed)
	if err := errors.Join(encodingError, err); err != nil {
		return PackedDelta{}, err
	}
	_, err = writer.Write(encoded)
	err = errors.Join(err, writer.Close())
	return PackedDelta{Compressed: compressed.Bytes()}, err
}

// ChangesReply decodes a controlpb.Changes, and decompresses its delta into MapDelta.
type ChangesReply struct{ *controlpb.Changes }

// UnmarshalVTUnsafe implements rpc.Unmarshaler.
func (r ChangesReply) UnmarshalVTUnsafe(body []byte) error {
	if err := r.Changes.UnmarshalVTUnsafe(body); err != nil || len(r.CompressedMapDelta) == 0 {
		return err
	}
	encoded, err := io.ReadAll(flate.NewReader(bytes.NewReader(r.CompressedMapDelta)))
	if err != nil {
		return fmt.Errorf("decompress a map delta of %d bytes: %w", len(r.CompressedMapDelta), err)
	}
	r.MapDelta = &controlpb.MapDelta{}
	return r.MapDelta.UnmarshalVTUnsafe(encoded)
}

// MaxFragmentBytes keeps an entry far below the command limit, and lets account changes commit between two fragments.
const MaxFragmentBytes = 1 << 20

// ExecuteInFragments passes command to execute. A large map delta goes ahead of it in further
// commands, and still takes effect atomically with the rest of command.
func ExecuteInFragments(command *controlpb.Command, execute func(*controlpb.Command) error) error {
	if command.MapDelta.SizeVT() <= MaxFragmentBytes {
		return execute(command)
	}
	encoded, err := command.MapDelta.MarshalVT()
	if err != nil {
		return err
	}
	fragment := &controlpb.DeltaFragment{DeltaId: rand.Uint64()}
	for ; len(encoded) > MaxFragmentBytes; fragment.Index++ {
		fragment.Data, encoded = encoded[:MaxFragmentBytes], encoded[MaxFragmentBytes:]
		if err := execute(&controlpb.Command{DeltaFragment: fragment}); err != nil {
			return err
		}
	}
	fragment.Data, fragment.IsLast = encoded, true
	command.MapDelta, command.DeltaFragment = nil, fragment
	return execute(command)
}
