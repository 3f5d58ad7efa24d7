package group

import (
	"fmt"
	"hash/crc32"
	"math"
	"time"
)

// Lineage identifies the bootstrap or restore that created a cluster's groups. Replica IDs, terms,
// indexes and memberships repeat in every lineage, so they are compared only within one.
// All replicas of a node have the same lineage.
//
// The upper half is the generation, and the lower half is random. Format version 1 has lineage 0.
type Lineage uint64

// NewBootstrapLineage returns a lineage that supersedes no other.
func NewBootstrapLineage(random uint32) Lineage { return Lineage(random) }

// NewDerivedLineage returns the lineage of groups that a restore of format version 1 created, and that were upgraded in
// the history with historyID. It supersedes every bootstrap. The data does not show the order of two such restores.
func NewDerivedLineage(historyID string) Lineage {
	return 1<<32 | Lineage(crc32.ChecksumIEEE([]byte(historyID)))
}

// NewSuccessor returns the lineage of a restore, at time now, of a backup that has lineage l.
// The time orders restores that know nothing of each other.
func (l Lineage) NewSuccessor(now time.Time, random uint32) Lineage {
	generation := max(l.GetGeneration()+1, uint64(min(max(now.Unix(), 0), math.MaxUint32-math.MaxUint16)))
	return Lineage(generation<<32 | uint64(random))
}

// GetGeneration returns 0 for a bootstrap, and at least the Unix time for a restore.
func (l Lineage) GetGeneration() uint64 { return uint64(l >> 32) }

// Supersedes reports whether l is the lineage of a restore that followed other.
func (l Lineage) Supersedes(other Lineage) bool { return l.GetGeneration() > other.GetGeneration() }

func (l Lineage) String() string { return fmt.Sprintf("%016x", uint64(l)) }
