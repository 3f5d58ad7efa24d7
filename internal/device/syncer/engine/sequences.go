package engine

import (
	"path"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A sequence is the files of one directory that have one extension, such as the frames of a render.
// It is scheduled as one transfer, so that a project file overtakes it even if that is larger than a frame.

// The sums are kept for lifetimePerEntry times the number of summed entries. That bounds
// their cost, and lets the size of a short sequence follow its frames as they arrive.
const lifetimePerEntry = 10 * time.Microsecond

type sequenceKey struct {
	side      tree.Side
	directory *tree.Node
}

type sequenceCache struct {
	sizes     map[sequenceKey]map[string]int64 // By extension.
	resetTime time.Time
}

// getSequenceSize returns about how many bytes remain to be transferred in the sequence of node.
func (s *jobScheduler) getSequenceSize(kind jobKind, node *tree.Node) int64 {
	side := tree.Local
	if kind == downloadJob {
		side = tree.Remote
	}
	if now := s.config.Now(); !now.Before(s.sequences.resetTime) {
		s.sequences = sequenceCache{map[sequenceKey]map[string]int64{}, now}
	}
	entry := node.GetEntry(side)
	key := sequenceKey{side, entry.Parent}
	if s.sequences.sizes[key] == nil {
		s.sequences.sizes[key] = map[string]int64{}
		for _, sibling := range s.trees.ListChildren(side, entry.Parent) {
			s.sequences.resetTime = s.sequences.resetTime.Add(lifetimePerEntry)
			if other := sibling.GetEntry(side); other.DiffersFrom(sibling.Synced) {
				s.sequences.sizes[key][path.Ext(other.Name)] += other.Size
			}
		}
	}
	return max(entry.Size, s.sequences.sizes[key][path.Ext(entry.Name)])
}
