package engine

import (
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/syncer/tree"
)

// Siblings orders a move between two synced directories of one process: the source
// commits a deletion only after the destination has committed the entry with that identity.
// All methods accept a nil receiver.
type Siblings struct {
	mutex sync.Mutex
	// uncommitted holds the identities of the new local entries of each namespace.
	uncommitted map[api.NamespaceID]*identitySet
	// unscanned are the namespaces whose first scan is outstanding.
	unscanned map[api.NamespaceID]struct{}
}

type identitySet struct {
	byNode map[*tree.Node]uint64
	counts map[uint64]int
}

// NewSiblings returns the shared state for the engines of namespaces.
func NewSiblings(namespaces []api.NamespaceID) *Siblings {
	siblings := &Siblings{uncommitted: map[api.NamespaceID]*identitySet{}, unscanned: map[api.NamespaceID]struct{}{}}
	for _, namespace := range namespaces {
		siblings.RemoveEngine(namespace)
		siblings.unscanned[namespace] = struct{}{}
	}
	return siblings
}

// RemoveEngine stops the engine of namespace from holding deletions, as when its volume is missing.
func (s *Siblings) RemoveEngine(namespace api.NamespaceID) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.uncommitted[namespace] = &identitySet{byNode: map[*tree.Node]uint64{}, counts: map[uint64]int{}}
	delete(s.unscanned, namespace)
}

func (s *Siblings) recordScan(owner api.NamespaceID) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.unscanned, owner)
}

func (s *Siblings) trackNode(owner api.NamespaceID, node *tree.Node) {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	set := s.uncommitted[owner]
	if identity, isTracked := set.byNode[node]; isTracked {
		delete(set.byNode, node)
		if set.counts[identity]--; set.counts[identity] == 0 {
			delete(set.counts, identity)
		}
	}
	if node.Local != nil && node.Local.DiffersFrom(node.Synced) {
		set.byNode[node] = node.Fingerprint.Identity
		set.counts[node.Fingerprint.Identity]++
	}
}

// holdsDeletion reports whether another engine may hold the entry of node uncommitted.
func (s *Siblings) holdsDeletion(owner api.NamespaceID, node *tree.Node) bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isHeld := len(s.unscanned) > 0
	for namespace, set := range s.uncommitted {
		isHeld = isHeld || namespace != owner && set.counts[node.Fingerprint.Identity] > 0
	}
	return isHeld
}
