package journal

import (
	"encoding/binary"
	"slices"

	"github.com/tessera-drive/tessera/api"
)

// Each directory counts its children by the length of the longest path through them, so it knows its own
// longest path also after a deletion. Format version 1 stored no counts.
//
// Invariant: a directory is counted in its parent if it has stored counts. Any other entry
// is counted if its link is not older than the counts of its parent.

// A counter's key is partialKey, or twice a depth, or twice a number of bytes plus one.
const partialKey = 0

type childCounter struct{ key, count int }

type childCounts struct {
	// firstSeq is the seq at which counting began.
	firstSeq uint64
	// counters has no zero count.
	counters []childCounter
}

func (c *childCounts) addCount(key, delta int) {
	index := slices.IndexFunc(c.counters, func(counter childCounter) bool { return counter.key == key })
	if index < 0 {
		index, c.counters = len(c.counters), append(c.counters, childCounter{key: key})
	}
	if c.counters[index].count += delta; c.counters[index].count <= 0 {
		c.counters = slices.Delete(c.counters, index, index+1)
	}
}

// addChild adds delta children with bound, which includes their name. The zero bound stands for no child.
func (c *childCounts) addChild(bound subtreeBound, delta int) {
	if bound.depth > 0 {
		c.addCount(2*bound.depth, delta)
		c.addCount(2*bound.bytes+1, delta)
	}
	if bound.isPartial {
		c.addCount(partialKey, delta)
	}
}

func (c *childCounts) getBound() (bound subtreeBound) {
	for _, counter := range c.counters {
		switch {
		case counter.key == partialKey:
			bound.isPartial = true
		case counter.key%2 == 0:
			bound.depth = max(bound.depth, counter.key/2)
		default:
			bound.bytes = max(bound.bytes, counter.key/2)
		}
	}
	return bound
}

func (t *transaction) getChildCounts(directory *node) (counts childCounts, isStored bool) {
	value, isStored := t.state.Get(newKey(prefixChildCounts, t.namespace, directory.FileId, directory.Incarnation))
	if !isStored {
		counts.firstSeq = t.getNextSeq()
		if isNew := directory.Revision == counts.firstSeq && directory.Op == string(api.ChangeMkdir); !isNew {
			counts.addCount(partialKey, 1)
		}
		return counts, false
	}
	t.state.lookupCount += len(value) / countBytesPerLookup
	readInteger := func() uint64 {
		integer, size := binary.Uvarint(value)
		value = value[size:]
		return integer
	}
	counts = childCounts{firstSeq: readInteger(), counters: make([]childCounter, 0, len(value)/2+3)}
	for len(value) > 0 {
		counts.counters = append(counts.counters, childCounter{int(readInteger()), int(readInteger())})
	}
	return counts, true
}

func (t *transaction) storeChildCounts(directory *node, counts childCounts) {
	value := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+4*len(counts.counters)), counts.firstSeq)
	for _, counter := range counts.counters {
		value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(counter.key)), uint64(counter.count))
	}
	t.buffer.setValue(newKey(prefixChildCounts, t.namespace, directory.FileId, directory.Incarnation), value)
}

// replaceCountedChild replaces one child's bound in directory, and continues upward while a bound changes.
func (t *transaction) replaceCountedChild(directory *entry, removed, added subtreeBound) {
	for ; directory != rootEntry && removed != added; directory = directory.parent {
		counts, isStored := t.getChildCounts(directory.node)
		var previous subtreeBound
		if isStored {
			previous = counts.getBound().prependName(directory.Name)
		}
		counts.addChild(added, 1)
		counts.addChild(removed, -1)
		t.storeChildCounts(directory.node, counts)
		removed, added = previous, counts.getBound().prependName(directory.Name)
	}
}

// countLinkedEntry counts target in its parent if a change with op has linked it there.
func (t *transaction) countLinkedEntry(target *entry, op api.ChangeOp) {
	// The entry for which parents are created counts all of them in one pass.
	if t.isVersion1 || t.isCreatingParents || op != api.ChangeCreate && op != api.ChangeMkdir && op != api.ChangeMove {
		return
	}
	var counts childCounts
	if target.isDirectory() {
		counts, _ = t.getChildCounts(target.node)
		t.storeChildCounts(target.node, counts)
	}
	t.replaceCountedChild(target.parent, subtreeBound{}, counts.getBound().prependName(target.Name))
}

// uncountEntry removes target, whose link began at linkSeq, from the counts of its parent.
func (t *transaction) uncountEntry(target *entry, linkSeq uint64) {
	if t.isVersion1 || target.parent == rootEntry {
		return
	}
	var counts childCounts
	var isCounted bool
	if target.isDirectory() {
		counts, isCounted = t.getChildCounts(target.node)
	} else if parentCounts, isStored := t.getChildCounts(target.parent.node); isStored {
		isCounted = linkSeq >= parentCounts.firstSeq
	}
	if isCounted {
		t.replaceCountedChild(target.parent, counts.getBound().prependName(target.Name), subtreeBound{})
	}
}
