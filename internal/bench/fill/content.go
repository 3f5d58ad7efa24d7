package fill

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// contentSource derives unique contents from counters, and hands out counters in groups whose hashes share a prefix.
type contentSource struct {
	seed                            uint64
	fileSize, groupSize, prefixBits int
	nextCounter                     atomic.Uint64

	mutex sync.Mutex
	// openGroups is indexed by hash prefix.
	openGroups [][]uint64
	fullGroups [][]uint64
}

func newContentSource(seed uint64, options Options) *contentSource {
	return &contentSource{
		seed: seed, fileSize: options.FileSize, groupSize: options.FilesPerCommit, prefixBits: options.HashPrefixBits,
		openGroups: make([][]uint64, 1<<options.HashPrefixBits),
	}
}

func (s *contentSource) generateContent(counter uint64) []byte {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], s.seed)
	binary.BigEndian.PutUint64(key[8:], counter)
	content := make([]byte, s.fileSize)
	_, _ = rand.NewChaCha8(key).Read(content) // It never fails.
	return content
}

// takeGroup returns groupSize counters that no other call returns.
func (s *contentSource) takeGroup() []uint64 {
	prefixes := make([]uint32, s.groupSize)
	for {
		first := s.nextCounter.Add(uint64(s.groupSize)) - uint64(s.groupSize)
		for index := 0; index < s.groupSize && s.prefixBits > 0; index++ {
			hash := sha256.Sum256(s.generateContent(first + uint64(index)))
			prefixes[index] = binary.BigEndian.Uint32(hash[:]) >> (32 - s.prefixBits)
		}
		if group := s.exchangeCounters(first, prefixes); group != nil {
			return group
		}
	}
}

// exchangeCounters adds the counters from first on, and returns a full group or nil.
func (s *contentSource) exchangeCounters(first uint64, prefixes []uint32) (group []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, prefix := range prefixes {
		s.openGroups[prefix] = append(s.openGroups[prefix], first+uint64(index))
		if len(s.openGroups[prefix]) == s.groupSize {
			s.fullGroups, s.openGroups[prefix] = append(s.fullGroups, s.openGroups[prefix]), nil
		}
	}
	if len(s.fullGroups) > 0 {
		group, s.fullGroups = s.fullGroups[0], s.fullGroups[1:]
	}
	return group
}
