package journal

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// One file may have more blocks than a commit can read. From format version 5, a commit that has made maxCountingLookups
// therefore charges each further page with an upper bound, which was measured when the page was staged. The leader
// then replaces these reservations by the exact count, one page in each CountUsage command.
const maxCountingLookups = 1 << 15

// measureUncountedSize returns the size of the distinct blocks that are not counted. It cannot grow while a page references them.
func (t *transaction) measureUncountedSize(packed []byte) (size int64) {
	isVisited := map[block.Hash]bool{}
	for ref := range unpackRefs(packed) {
		if !isVisited[ref.Hash] && !getRecord[journalpb.BlockReference](t.state, newBlockReferenceKey(ref.Hash, t.namespace)).GetIsCounted() {
			size += int64(ref.Size)
		}
		isVisited[ref.Hash] = true
	}
	return size
}

// countPage is countBlocks for a page that gets its first reference.
func (t *transaction) countPage(pageHash []byte, header *journalpb.PageHeader) {
	if header.UncountedSize == nil || t.countLookups() < maxCountingLookups {
		t.countBlocks(t.getPageBlocks(pageHash))
	} else if size := *header.UncountedSize; size > 0 {
		// Pages that share blocks are each measured with them. The gateway has then measured their union.
		if pins := t.command.GetCommit().GetPins(); pins != nil && pins.UncountedSize != nil {
			size = min(size, max(0, *pins.UncountedSize-(t.head.Accounting.StoredBytes-t.initialStoredBytes)))
		}
		t.quotaRefusal = t.checkQuota(size)
		t.head.Accounting.StoredBytes += size
		t.buffer.setValue(newHashKey(prefixReservation, t.namespace, pageHash), appendInteger(nil, uint64(size)))
	}
}

// releaseReservation does nothing unless the page has one.
func (t *transaction) releaseReservation(pageHash []byte) {
	key := newHashKey(prefixReservation, t.namespace, pageHash)
	if value, isReserved := t.state.Get(key); isReserved {
		_, size := cutLastInteger(value)
		t.buffer.deleteKey(key)
		t.subtractStoredBytes(int64(size))
	}
}

// countReservedPage replaces the first reservation of the namespace. It returns false if there is none.
func (t *transaction) countReservedPage() bool {
	prefix := newKey(prefixReservation, t.namespace)
	for key := range scanPrefix(t.state, prefix) {
		t.countBlocks(t.getPageBlocks(key[len(prefix):]))
		t.releaseReservation(key[len(prefix):])
		return true
	}
	return false
}

// PlanCounts returns a command for each namespace with a reservation. The result is valid only if snapshot.Err is nil afterwards.
func PlanCounts(snapshot kv.Reader) (commands []*journalpb.Command) {
	checked := newCheckedReader(snapshot)
	state, prefix := hideMovedKeys(checked, checked.shard.SplitStatus), newKey(prefixReservation)
	for lower := prefix; lower != nil; {
		start := lower
		lower = nil
		for key := range state.Scan(start, kv.PrefixEnd(prefix)) {
			namespace := binary.BigEndian.Uint64(key[len(prefix):])
			commands = append(commands, &journalpb.Command{
				Namespace: namespace, IsAdministrator: true, Action: &journalpb.Command_CountUsage{CountUsage: &journalpb.CountUsage{}},
			})
			lower = kv.PrefixEnd(newKey(prefixReservation, namespace))
			break
		}
	}
	return commands
}
