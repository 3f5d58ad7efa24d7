package statemachine

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tessera-drive/tessera/internal/cluster/control"
)

const maxCachedDeltas = 64

// deltaCache holds the deltas to one map version. Nearly all nodes ask for the same few of them.
type deltaCache struct {
	mutex sync.Mutex
	byKey map[DeltaKey]func() (control.PackedDelta, error)
}

// DeltaKey selects a delta to the version of a State.
type DeltaKey struct {
	BaseVersion uint64
	// OmitsKey removes Map.Secret from the delta.
	OmitsKey bool
}

// GetPackedDelta returns the wire form of selectMapDelta(key.BaseVersion). Callers share the result.
func (s *State) GetPackedDelta(key DeltaKey) (control.PackedDelta, error) {
	if s.Version <= key.BaseVersion {
		return control.PackedDelta{}, nil
	}
	s.deltas.mutex.Lock()
	getDelta := s.deltas.byKey[key]
	if getDelta == nil {
		getDelta = sync.OnceValues(func() (control.PackedDelta, error) {
			delta := s.selectMapDelta(key.BaseVersion)
			if key.OmitsKey && delta.Cluster != nil {
				delta.Cluster = proto.CloneOf(delta.Cluster)
				delta.Cluster.UploadTokenKey = nil
			}
			return control.PackDelta(delta)
		})
		if len(s.deltas.byKey) < maxCachedDeltas {
			s.deltas.byKey[key] = getDelta
		}
	}
	s.deltas.mutex.Unlock()
	return getDelta()
}

func newDeltaCache() *deltaCache {
	return &deltaCache{byKey: make(map[DeltaKey]func() (control.PackedDelta, error))}
}
