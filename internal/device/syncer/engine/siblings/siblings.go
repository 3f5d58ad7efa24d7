// Package siblings is the only state that the engines of one process share. It is safe for concurrent use.
// The source of a move between two of them commits its deletion only after the destination has committed the entry.
package siblings

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/workqueue"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Registry holds the uncommitted entries and the deletions of each engine.
// All methods accept a nil receiver.
type Registry struct {
	mutex     sync.Mutex
	engines   map[api.NamespaceID]*sibling
	stopCount int
}

type sibling struct {
	hasScanned, isStopped, isBlocked bool
	// identities are all that each uncommitted local entry has had. Hard links share one, so they are counted.
	identities     map[*tree.Node][]uint64
	identityCounts map[uint64]int
	// stamps are those of the uncommitted local files.
	stamps      map[*tree.Node]scanner.Stamp
	stampCounts map[scanner.Stamp]int
	// changeTimes holds, by name, when each of those files was first found uncommitted. A save before or after a move changes its stamp.
	changeTimes map[string]map[*tree.Node]int64
	names       map[*tree.Node]string
	deletions   map[*tree.Node]*siblingQuery
}

// siblingQuery asks the other engines to look for a locally deleted entry.
type siblingQuery struct {
	scanner.Departure
	time time.Time
	// answers has each engine that has scanned since time, with the path at which it omits the entry, or "".
	answers map[api.NamespaceID]string
}

// notificationDelay is the time within which a watcher requests the scan of a change.
const notificationDelay = 500 * time.Millisecond

// NewRegistry returns the shared state for the engines of namespaces.
func NewRegistry(namespaces []api.NamespaceID) *Registry {
	siblings := &Registry{engines: map[api.NamespaceID]*sibling{}}
	for _, namespace := range namespaces {
		siblings.engines[namespace] = &sibling{}
	}
	return siblings
}

// AddEngine makes the other engines wait for the first scan of namespace.
func (s *Registry) AddEngine(namespace api.NamespaceID) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.engines[namespace] = &sibling{}
	}
}

// RemoveEngine forgets a stopped engine.
func (s *Registry) RemoveEngine(namespace api.NamespaceID) {
	s.withSibling(namespace, func(*sibling) {
		delete(s.engines, namespace)
		s.stopCount++
	})
}

func (s *Registry) withSibling(namespace api.NamespaceID, action func(*sibling)) {
	if s != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if own := s.engines[namespace]; own != nil { // An engine that is blocked on a full volume may outlast its removal.
			action(own)
		}
	}
}

// StartEngine discards what an earlier engine of namespace has recorded.
func (s *Registry) StartEngine(namespace api.NamespaceID) {
	s.withSibling(namespace, func(own *sibling) {
		*own = sibling{identities: map[*tree.Node][]uint64{}, identityCounts: map[uint64]int{}, deletions: map[*tree.Node]*siblingQuery{}}
		own.stamps, own.stampCounts = map[*tree.Node]scanner.Stamp{}, map[scanner.Stamp]int{}
		own.changeTimes, own.names = map[string]map[*tree.Node]int64{}, map[*tree.Node]string{}
	})
}

// StopEngine records that the engine of namespace commits nothing more until it is created again.
func (s *Registry) StopEngine(namespace api.NamespaceID) {
	s.withSibling(namespace, func(own *sibling) {
		if !own.isStopped {
			s.stopCount++
		}
		own.isStopped, own.deletions = true, nil
	})
}

// IsRunning reports whether the engine of namespace answers queries. The directory of any other must be searched on disk.
func (s *Registry) IsRunning(namespace api.NamespaceID) (isRunning bool) {
	s.withSibling(namespace, func(own *sibling) { isRunning = !own.isStopped })
	return isRunning
}

// CountStops returns how often a result of IsRunning has become false.
func (s *Registry) CountStops() int {
	if s == nil {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stopCount
}

// ListQueries returns the unanswered queries that a scan at now covers.
func (s *Registry) ListQueries(namespace api.NamespaceID, now time.Time) (queries []*siblingQuery) {
	s.withSibling(namespace, func(own *sibling) {
		for _, other := range s.engines {
			for _, query := range other.deletions {
				if _, isAnswered := query.answers[namespace]; other != own && !isAnswered && now.Sub(query.time) >= notificationDelay {
					queries = append(queries, query)
				}
			}
		}
	})
	return queries
}

// MayNeedAnswer reports whether another engine has an unanswered query, or has yet to scan.
func (s *Registry) MayNeedAnswer(namespace api.NamespaceID) (isAwaited bool) {
	s.withSibling(namespace, func(own *sibling) {
		for _, other := range s.engines {
			isAwaited = isAwaited || other != own && !other.hasScanned && !other.isStopped
		}
	})
	return isAwaited || len(s.ListQueries(namespace, workqueue.Never)) > 0
}

// AnswerQueries follows that scan.
func (s *Registry) AnswerQueries(namespace api.NamespaceID, queries []*siblingQuery, findOmittedPaths func([]scanner.Departure) map[uint64]string) {
	if s.withSibling(namespace, func(own *sibling) { own.hasScanned = true }); len(queries) == 0 {
		return
	}
	departures := make([]scanner.Departure, len(queries))
	for index, query := range queries {
		departures[index] = query.Departure
	}
	omittedPaths := findOmittedPaths(departures)
	s.withSibling(namespace, func(*sibling) {
		for _, query := range queries {
			query.answers[namespace] = omittedPaths[query.Identity]
		}
	})
}

// TrackNode follows every change of node in the engine of namespace.
func (s *Registry) TrackNode(namespace api.NamespaceID, node *tree.Node, now func() time.Time, describeDeparture func(*tree.Node) scanner.Departure) {
	s.withSibling(namespace, func(own *sibling) {
		own.trackStamp(node)
		own.trackName(node, now)
		identity := node.Fingerprint.Identity
		if !node.IsDeletedLocally() {
			delete(own.deletions, node)
		} else if own.deletions[node] == nil && !own.isStopped {
			own.deletions[node] = &siblingQuery{describeDeparture(node), now(), map[api.NamespaceID]string{}}
		}
		if node.Local == nil || !node.Local.DiffersFrom(node.Synced) {
			for _, former := range own.identities[node] {
				if own.identityCounts[former]--; own.identityCounts[former] == 0 {
					delete(own.identityCounts, former)
				}
			}
			delete(own.identities, node)
		} else if !slices.Contains(own.identities[node], identity) {
			own.identities[node] = append(own.identities[node], identity)
			own.identityCounts[identity]++
		}
	})
}

func (s *sibling) trackStamp(node *tree.Node) {
	if stamp, isTracked := s.stamps[node]; isTracked {
		if s.stampCounts[stamp]--; s.stampCounts[stamp] == 0 {
			delete(s.stampCounts, stamp)
		}
		delete(s.stamps, node)
	}
	if node.Kind == localfs.KindFile && node.Local != nil && node.Local.DiffersFrom(node.Synced) {
		s.stamps[node] = scanner.Stamp{Size: node.Local.Size, ModifiedTime: node.Local.ModifiedTime}
		s.stampCounts[s.stamps[node]]++
	}
}

// trackName follows trackStamp.
func (s *sibling) trackName(node *tree.Node, now func() time.Time) {
	_, isUncommitted := s.stamps[node]
	if name, isTracked := s.names[node]; isTracked && isUncommitted && name == node.Local.Name {
		return
	} else if delete(s.changeTimes[name], node); len(s.changeTimes[name]) == 0 {
		delete(s.changeTimes, name)
	}
	if delete(s.names, node); isUncommitted {
		name := node.Local.Name
		if s.changeTimes[name] == nil {
			s.changeTimes[name] = map[*tree.Node]int64{}
		}
		s.names[node], s.changeTimes[name][node] = name, now().UnixNano()
	}
}

func (s *sibling) hasUncommittedEntry(departure scanner.Departure) bool {
	for _, changeTime := range s.changeTimes[departure.Name] {
		if !departure.WasPresentAfter(changeTime) {
			return true
		}
	}
	return s.identityCounts[departure.Identity] > 0 || len(s.stamps) > 0 && departure.Stamp != scanner.Stamp{} &&
		slices.ContainsFunc(departure.Stamp.ListRoundings(), func(stamp scanner.Stamp) bool { return s.stampCounts[stamp] > 0 })
}

// CheckDeletion reports whether another engine may hold the entry of node uncommitted, and whether that engine is stopped.
func (s *Registry) CheckDeletion(namespace api.NamespaceID, node *tree.Node) (isHeld, isHolderStopped bool) {
	s.withSibling(namespace, func(own *sibling) {
		query := own.deletions[node]
		for otherNamespace, other := range s.engines {
			if other == own || query == nil {
				continue
			}
			if _, isAnswered := query.answers[otherNamespace]; !isAnswered && !other.isStopped || other.hasUncommittedEntry(query.Departure) {
				isHeld, isHolderStopped = true, isHolderStopped || other.isStopped
			}
		}
	})
	return isHeld, isHolderStopped
}

// SetBlocked records whether the engine of namespace has only blocked work.
func (s *Registry) SetBlocked(namespace api.NamespaceID, isBlocked bool) {
	s.withSibling(namespace, func(own *sibling) { own.isBlocked = isBlocked })
}

// IsHolderBlocked reports whether an engine that has only blocked work may hold the entry of node uncommitted.
func (s *Registry) IsHolderBlocked(namespace api.NamespaceID, node *tree.Node) (isBlocked bool) {
	s.withSibling(namespace, func(own *sibling) {
		query := own.deletions[node]
		for _, other := range s.engines {
			isBlocked = isBlocked || other != own && query != nil && other.isBlocked && other.hasUncommittedEntry(query.Departure)
		}
	})
	return isBlocked
}

// TakeOmittedPath returns the path at which another engine has found the entry of node and does not sync it, or "". That engine is then asked again.
func (s *Registry) TakeOmittedPath(namespace api.NamespaceID, node *tree.Node) (omittedPath string) {
	s.withSibling(namespace, func(own *sibling) {
		if query := own.deletions[node]; query != nil {
			maps.DeleteFunc(query.answers, func(_ api.NamespaceID, answer string) bool {
				omittedPath = max(omittedPath, answer)
				return answer != ""
			})
		}
	})
	return omittedPath
}
