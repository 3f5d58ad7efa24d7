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

// table is a hash table of entries that takes 53 to 59 bytes for each.
// Entries are dense, in pages that growth never copies. A pointer to an entry is valid until
// the next findOrInsert or remove.
type table struct {
	pages  [][]entry
	length int
	// slots uses linear probing, and its length is a power of two. A slot is 0 if empty. Otherwise
	// the bits below that length hold an entry's index plus one, and the bits above hold a tag from
	// its hash, so that a probe rarely reads another block's entry.
	slots []uint32
}

func (t *table) getEntry(index int) *entry { return &t.pages[index/pageLength][index%pageLength] }

func (t *table) getMask() int { return len(t.slots) - 1 }

func (t *table) getIndexInSlot(slot int) int { return int(t.slots[slot]&uint32(t.getMask())) - 1 }

func (t *table) getTag(hash *block.Hash) uint32 {
	return binary.LittleEndian.Uint32(hash[16:]) &^ uint32(t.getMask())
}

func (t *table) setSlot(slot, index int) {
	t.slots[slot] = t.getTag(&t.getEntry(index).hash) | uint32(index+1)
}

func (t *table) getHomeSlot(hash *block.Hash) int {
	slot, _ := bits.Mul64(binary.LittleEndian.Uint64(hash[8:])*slotMultiplier, uint64(len(t.slots)))
	return int(slot)
}

// findSlot returns the slot that holds hash, or the empty slot where it belongs.
func (t *table) findSlot(hash *block.Hash) int {
	slot, tag, mask := t.getHomeSlot(hash), t.getTag(hash), t.getMask()
	for t.slots[slot] != 0 && (t.slots[slot]&^uint32(mask) != tag || t.getEntry(t.getIndexInSlot(slot)).hash != *hash) {
		slot = (slot + 1) & mask
	}
	return slot
}

// find returns the entry of hash, or nil.
func (t *table) find(hash *block.Hash) *entry {
	if t.length == 0 {
		return nil
	}
	if slot := t.findSlot(hash); t.slots[slot] != 0 {
		return t.getEntry(t.getIndexInSlot(slot))
	}
	return nil
}

// findOrInsert returns the entry of hash, in which every other field is zero if it is new.
func (t *table) findOrInsert(hash *block.Hash) *entry {
	if 4*(t.length+1) > 3*len(t.slots) {
		t.resizeSlots(max(2*len(t.slots), 8))
	}
	slot := t.findSlot(hash)
	if t.slots[slot] == 0 {
		switch {
		case len(t.pages) == 0:
			t.pages = append(t.pages, nil) // The first page grows on demand, for small partitions.
		case t.length == len(t.pages)*pageLength:
			t.pages = append(t.pages, make([]entry, 0, pageLength))
		}
		lastPage := &t.pages[len(t.pages)-1]
		*lastPage = append(*lastPage, entry{hash: *hash})
		t.setSlot(slot, t.length)
		t.length++
	}
	return t.getEntry(t.getIndexInSlot(slot))
}

func (t *table) resizeSlots(slotCount int) {
	t.slots = make([]uint32, slotCount)
	for index := range t.length {
		t.setSlot(t.findSlot(&t.getEntry(index).hash), index)
	}
}

// remove deletes the entry of hash, which must be present, and moves the last entry to its index.
func (t *table) remove(hash block.Hash) {
	slot := t.findSlot(&hash)
	index := t.getIndexInSlot(slot)
	t.clearSlot(slot)
	t.length--
	if last := t.getEntry(t.length); index != t.length {
		*t.getEntry(index) = *last
		t.setSlot(t.findSlot(&last.hash), index)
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
	mask := t.getMask()
	for slot := (emptySlot + 1) & mask; t.slots[slot] != 0; slot = (slot + 1) & mask {
		homeSlot := t.getHomeSlot(&t.getEntry(t.getIndexInSlot(slot)).hash)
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
