package control

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

const (
	// minCompressedDeltaSize is the encoded size from which a delta is sent compressed.
	minCompressedDeltaSize = 8 << 10
	maxCachedDeltas        = 64
)

// deltaCache holds the deltas to one map version. Nearly all nodes ask for the same few of them.
type deltaCache struct {
	mutex sync.Mutex
	byKey map[deltaKey]func() (packedDelta, error)
}

type deltaKey struct {
	baseVersion uint64
	// omitsKey removes Map.Secret from the delta.
	omitsKey bool
}

// packedDelta has at most one of its fields.
type packedDelta struct {
	plain      *controlpb.MapDelta
	compressed []byte
}

// getPackedDelta returns the wire form of selectMapDelta(key.baseVersion). Callers share the result.
func (s *appliedState) getPackedDelta(key deltaKey) (packedDelta, error) {
	if s.Version <= key.baseVersion {
		return packedDelta{}, nil
	}
	s.deltas.mutex.Lock()
	getDelta := s.deltas.byKey[key]
	if getDelta == nil {
		getDelta = sync.OnceValues(func() (packedDelta, error) {
			delta := s.selectMapDelta(key.baseVersion)
			if key.omitsKey && delta.Cluster != nil {
				delta.Cluster = proto.CloneOf(delta.Cluster)
				delta.Cluster.UploadTokenKey = nil
			}
			return packDelta(delta)
		})
		if len(s.deltas.byKey) < maxCachedDeltas {
			s.deltas.byKey[key] = getDelta
		}
	}
	s.deltas.mutex.Unlock()
	return getDelta()
}

func newDeltaCache() *deltaCache {
	return &deltaCache{byKey: make(map[deltaKey]func() (packedDelta, error))}
}

func packDelta(delta *controlpb.MapDelta) (packedDelta, error) {
	if delta.SizeVT() < minCompressedDeltaSize {
		return packedDelta{plain: delta}, nil
	}
	var compressed bytes.Buffer
	encoded, encodingError := delta.MarshalVT()
	writer, err := flate.NewWriter(&compressed, flate.BestSpeed)
	if err := errors.Join(encodingError, err); err != nil {
		return packedDelta{}, err
	}
	_, err = writer.Write(encoded)
	err = errors.Join(err, writer.Close())
	return packedDelta{compressed: compressed.Bytes()}, err
}

// changesReply decodes a controlpb.Changes, and decompresses its delta into MapDelta.
type changesReply struct{ *controlpb.Changes }

// UnmarshalVTUnsafe implements rpc.Unmarshaler.
func (r changesReply) UnmarshalVTUnsafe(body []byte) error {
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
