package segment

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"math/rand/v2"

	"github.com/tessera-drive/tessera/block"
)

type entryFlags uint32

const (
	flagTrashed entryFlags = 1 << (31 - iota)
	// flagDropPrepared is set by PrepareDrop and cleared by any pin or write.
	flagDropPrepared
	// flagUnreadable marks a record whose last read failed with an I/O error. The error may be
	// transient, so the record stays on disk, but it does not count as a copy.
	flagUnreadable

	sizeMask = 1<<28 - 1
)

// entry is the 48 bytes that the index holds for one block.
type entry struct {
	hash block.Hash
	location
	sizeAndFlags uint32
	stamp        uint32
}

func (e *entry) hasAnyFlag(flags entryFlags) bool { return e.sizeAndFlags&uint32(flags) != 0 }
func (e *entry) setFlags(flags entryFlags)        { e.sizeAndFlags |= uint32(flags) }
func (e *entry) clearFlags(flags entryFlags)      { e.sizeAndFlags &^= uint32(flags) }
func (e *entry) getSize() uint32                  { return e.sizeAndFlags & sizeMask }

func (e *entry) getRecord() record {
	return record{Ref: block.Ref{Hash: e.hash, Size: e.getSize()}, location: e.location}
}

// pageLength entries are 12 KiB, which is a size class of the allocator.
const pageLength = 256

// slotMultiplier is random so that nobody can choose blocks whose slots collide.
var slotMultiplier = rand.Uint64() | 1

// table is a hash table of entries that takes 53 to 59 bytes for each, where a Go map takes up to
// 112. Entries are dense, in pages that growth never copies. A pointer to an entry is valid until
// the next insert or remove.
type table struct {
	pages  [][]entry
	length int
	// slots uses linear probing. It holds an entry's index plus one, or 0 if empty.
	slots []uint32
}

func (t *table) getEntry(index int) *entry { return &t.pages[index/pageLength][index%pageLength] }

func (t *table) getHomeSlot(hash *block.Hash) int {
	slot, _ := bits.Mul64(binary.LittleEndian.Uint64(hash[8:])*slotMultiplier, uint64(len(t.slots)))
	return int(slot)
}

// findSlot returns the slot that holds hash, or the empty slot where it belongs.
func (t *table) findSlot(hash *block.Hash) int {
	slot := t.getHomeSlot(hash)
	for t.slots[slot] != 0 && t.getEntry(int(t.slots[slot]-1)).hash != *hash {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	return slot
}

// find returns the entry of hash, or nil.
func (t *table) find(hash *block.Hash) *entry {
	if t.length == 0 {
		return nil
	}
	if value := t.slots[t.findSlot(hash)]; value != 0 {
		return t.getEntry(int(value - 1))
	}
	return nil
}

// insert adds an entry for hash, which must be absent.
func (t *table) insert(hash *block.Hash) *entry {
	if 4*(t.length+1) > 3*len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), 8))
	}
	switch {
	case len(t.pages) == 0:
		t.pages = append(t.pages, nil) // The first page grows on demand, for small partitions.
	case t.length == len(t.pages)*pageLength:
		t.pages = append(t.pages, make([]entry, 0, pageLength))
	}
	lastPage := &t.pages[len(t.pages)-1]
	*lastPage = append(*lastPage, entry{hash: *hash})
	t.length++
	t.slots[t.findSlot(hash)] = uint32(t.length)
	return t.getEntry(t.length - 1)
}

func (t *table) resizeSlots(slotCount int) {
	t.slots = make([]uint32, slotCount)
	for index := range t.length {
		slot := t.getHomeSlot(&t.getEntry(index).hash)
		for t.slots[slot] != 0 {
			slot = (slot + 1) & (slotCount - 1)
		}
		t.slots[slot] = uint32(index + 1)
	}
}

// remove deletes the entry of hash, which must be present, and moves the last entry to its index.
func (t *table) remove(hash block.Hash) {
	slot := t.findSlot(&hash)
	index := int(t.slots[slot] - 1)
	t.clearSlot(slot)
	t.length--
	if last := t.getEntry(t.length); index != t.length {
		t.slots[t.findSlot(&last.hash)] = uint32(index + 1)
		*t.getEntry(index) = *last
	}
	lastPage := &t.pages[len(t.pages)-1]
	if *lastPage = (*lastPage)[:len(*lastPage)-1]; len(*lastPage) == 0 {
		*lastPage = nil
		t.pages = t.pages[:len(t.pages)-1]
	}
	if len(t.slots) > 8 && 8*t.length < len(t.slots) {
		t.resizeSlots(len(t.slots) / 2)
	}
}

// clearSlot empties a slot and shifts back the later slots whose probe sequence crosses it.
func (t *table) clearSlot(emptySlot int) {
	mask := len(t.slots) - 1
	for slot := (emptySlot + 1) & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
		homeSlot := t.getHomeSlot(&t.getEntry(int(t.slots[slot] - 1)).hash)
		if (slot-homeSlot)&mask >= (slot-emptySlot)&mask {
			t.slots[emptySlot], emptySlot = t.slots[slot], slot
		}
	}
	t.slots[emptySlot] = 0
}

func (t *table) iterateEntries() iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		for index := range t.length {
			if !yield(t.getEntry(index)) {
				return
			}
		}
	}
}
