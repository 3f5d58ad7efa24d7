// Package sequences sizes the sequence of a file: the files of its directory that have its extension, such as the frames of a render.
// A sequence is scheduled as one transfer, so that a project file overtakes it even if that is larger than a frame.
package sequences

import (
	"path"
	"time"

	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// The sums are kept for lifetimePerEntry times the number of summed entries. That bounds
// their cost, and lets the size of a short sequence follow its frames as they arrive.
const lifetimePerEntry = 10 * time.Microsecond

type directoryKey struct {
	side      tree.Side
	directory *tree.Node
}

// Sizer caches the sizes of sequences.
type Sizer struct {
	Trees *tree.Tree
	Now   func() time.Time

	sizes     map[directoryKey]map[string]int64 // By extension.
	resetTime time.Time
}

// GetSize returns about how many bytes of the sequence of node remain to be transferred from side.
func (s *Sizer) GetSize(side tree.Side, node *tree.Node) int64 {
	if now := s.Now(); !now.Before(s.resetTime) {
		s.sizes, s.resetTime = map[directoryKey]map[string]int64{}, now
	}
	entry := node.GetEntry(side)
	key := directoryKey{side, entry.Parent}
	if s.sizes[key] == nil {
		s.sizes[key] = map[string]int64{}
		for _, sibling := range s.Trees.ListChildren(side, entry.Parent) {
			s.resetTime = s.resetTime.Add(lifetimePerEntry)
			if other := sibling.GetEntry(side); other.DiffersFrom(sibling.Synced) {
				s.sizes[key][path.Ext(other.Name)] += other.Size
			}
		}
	}
	return max(entry.Size, s.sizes[key][path.Ext(entry.Name)])
}
