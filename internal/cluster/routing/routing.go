// Package routing finds the shard that holds a namespace.
//
// A namespace starts in the base shard that its ID selects by modulo, and then follows the splits. The record of a
// split in its parent shard is authoritative. A Table caches those records, so it may lack the latest ones of each parent.
package routing

import (
	"fmt"
	"slices"
)

// MaxShardCount bounds the shards of a cluster, including those that splits create.
const MaxShardCount = 4096

// MaxChildCount bounds the splits of one shard, whose records every entry of that shard writes.
const MaxChildCount = 256

// Split moves those namespaces of shard Parent whose IDs are First through Last to shard Child.
type Split struct {
	// ID is the version of the cluster map that started the split, so it is higher for each later one.
	ID            uint64
	Parent, Child int
	First, Last   uint64
}

// Contains reports whether namespace is in the range of s.
func (s Split) Contains(namespace uint64) bool { return s.First <= namespace && namespace <= s.Last }

// Table is immutable. Shards 0 to BaseCount-1 are the base shards.
type Table struct {
	// BaseCount is 0 until the cluster map is known, and constant afterwards.
	BaseCount int
	// Splits has the splits of each parent in the order of their commits, after the split that created that parent.
	// A range may overlap an earlier one of its parent, whose namespaces have left already.
	Splits []Split
}

// FindShard returns the shard that holds namespace, or -1 if the table is empty.
func (t Table) FindShard(namespace uint64) int {
	if t.BaseCount == 0 {
		return -1
	}
	shard := int(namespace % uint64(t.BaseCount))
	for _, split := range t.Splits {
		if split.Parent == shard && split.Contains(namespace) {
			shard = split.Child
		}
	}
	return shard
}

// IsRouted reports whether shard is a base shard or the child of a split. Any other group holds no namespace.
func (t Table) IsRouted(shard int) bool {
	_, isChild := t.FindOrigin(shard)
	return isChild || 0 <= shard && shard < t.BaseCount
}

// FindOrigin returns the split that created shard. A base shard has none.
func (t Table) FindOrigin(shard int) (origin Split, isFound bool) {
	if index := slices.IndexFunc(t.Splits, func(split Split) bool { return split.Child == shard }); index >= 0 {
		return t.Splits[index], true
	}
	return Split{}, false
}

// FindBase returns the base shard from which shard descends, which never changes.
func (t Table) FindBase(shard int) int {
	for _, split := range slices.Backward(t.Splits) {
		if split.Child == shard {
			shard = split.Parent
		}
	}
	return shard
}

// ListShards returns the routed shards, each after its parent. A later table of the same cluster map starts with the same list.
func (t Table) ListShards() []int {
	shards := make([]int, 0, t.BaseCount+len(t.Splits))
	for shard := range t.BaseCount {
		shards = append(shards, shard)
	}
	for _, split := range t.Splits {
		shards = append(shards, split.Child)
	}
	return shards
}

// ListChildren returns the splits of parent.
func (t Table) ListChildren(parent int) (splits []Split) {
	for _, split := range t.Splits {
		if split.Parent == parent {
			splits = append(splits, split)
		}
	}
	return splits
}

// CountChildren returns the number of splits of parent.
func (t Table) CountChildren(parent int) (childCount int) {
	for _, split := range t.Splits {
		if split.Parent == parent {
			childCount++
		}
	}
	return childCount
}

// WithSplit returns t with split as the latest of its parent, or t if it has split already.
func (t Table) WithSplit(split Split) (Table, error) {
	switch {
	case slices.Contains(t.Splits, split):
		return t, nil
	case !t.IsRouted(split.Parent):
		return t, fmt.Errorf("the parent, shard %d, is not routed", split.Parent)
	case split.Child < 0 || split.Child >= MaxShardCount || t.IsRouted(split.Child):
		return t, fmt.Errorf("the child, shard %d, is routed already or is not below %d", split.Child, MaxShardCount)
	case split.First > split.Last:
		return t, fmt.Errorf("the first namespace, %016x, exceeds the last, %016x", split.First, split.Last)
	}
	return Table{t.BaseCount, append(slices.Clip(t.Splits), split)}, nil
}

// WithSplits is WithSplit for each of splits. It skips those that contradict t.
func (t Table) WithSplits(splits []Split) Table {
	for _, split := range splits {
		t, _ = t.WithSplit(split)
	}
	return t
}
