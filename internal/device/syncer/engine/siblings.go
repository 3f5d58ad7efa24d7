package engine

import (
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Siblings orders a move between two synced directories of one process: the source
// commits a deletion only after the destination has committed the entry with that identity.
// All methods accept a nil receiver.
type Siblings struct {
	mutex   sync.Mutex
	engines map[api.NamespaceID]*sibling
}

type sibling struct {
	hasScanned, isStopped bool
	// identities belong to the uncommitted local entries. Hard links share one, so they are counted.
	identities     map[*tree.Node]uint64
	identityCounts map[uint64]int
}

// NewSiblings returns the shared state for the engines of namespaces.
func NewSiblings(namespaces []api.NamespaceID) *Siblings {
	siblings := &Siblings{engines: map[api.NamespaceID]*sibling{}}
	for _, namespace := range namespaces {
		siblings.engines[namespace] = &sibling{}
	}
	return siblings
}

func (s *Siblings) withSibling(namespace api.NamespaceID, action func(*sibling)) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		action(s.engines[namespace])
	}
}

func (s *Siblings) startEngine(namespace api.NamespaceID) {
	s.withSibling(namespace, func(own *sibling) {
		*own = sibling{identities: map[*tree.Node]uint64{}, identityCounts: map[uint64]int{}}
	})
}

// StopEngine records that the engine of namespace commits nothing more until it is created again.
func (s *Siblings) StopEngine(namespace api.NamespaceID) {
	s.withSibling(namespace, func(own *sibling) { own.hasScanned, own.isStopped = true, true })
}

func (s *Siblings) recordScan(namespace api.NamespaceID) {
	s.withSibling(namespace, func(own *sibling) { own.hasScanned = true })
}

func (s *Siblings) trackNode(namespace api.NamespaceID, node *tree.Node) {
	s.withSibling(namespace, func(own *sibling) {
		if identity, isTracked := own.identities[node]; isTracked {
			delete(own.identities, node)
			if own.identityCounts[identity]--; own.identityCounts[identity] == 0 {
				delete(own.identityCounts, identity)
			}
		}
		if node.Local != nil && node.Local.DiffersFrom(node.Synced) {
			own.identities[node] = node.Fingerprint.Identity
			own.identityCounts[node.Fingerprint.Identity]++
		}
	})
}

// checkDeletion reports whether another engine may hold the entry of node uncommitted, and whether that engine is stopped.
func (s *Siblings) checkDeletion(namespace api.NamespaceID, node *tree.Node) (isHeld, isHolderStopped bool) {
	s.withSibling(namespace, func(own *sibling) {
		for _, other := range s.engines {
			if other != own && (!other.hasScanned || other.identityCounts[node.Fingerprint.Identity] > 0) {
				isHeld, isHolderStopped = true, isHolderStopped || other.isStopped
			}
		}
	})
	return isHeld, isHolderStopped
}
