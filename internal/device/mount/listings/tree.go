package listings

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
)

const (
	kindChild      = 'c'
	kindEntry      = 'e'
	kindListed     = 'l'
	kindPosition   = 'p'
	kindAnnotation = 'x'
)

// Tree is a part of one namespace as of Seq. Every reachable entry in it is correct at Seq, but
// the absence of a name is known only in a listed directory.
type Tree struct {
	database   *pebble.DB
	writeCount *atomic.Uint64
	prefix     []byte
	seq        api.Seq
	historyID  string
	loads      map[*Load]bool
	err        error
}

// Seq returns the last journal entry that the tree includes.
func (t *Tree) Seq() api.Seq { return t.seq }

// HistoryID returns the history of Seq, or "" before the first Reset.
func (t *Tree) HistoryID() string { return t.historyID }

// Err returns the first read or write error since Reset. No directory is listed while it is set.
func (t *Tree) Err() error { return t.err }

func (t *Tree) recordError(err error) { t.err = cmp.Or(t.err, err) }

func (t *Tree) newKey(kind byte, fileIDs ...api.FileID) []byte {
	key := append(append(make([]byte, 0, 64), t.prefix...), kind)
	for _, fileID := range fileIDs {
		key = binary.BigEndian.AppendUint64(key, uint64(fileID))
	}
	return key
}

func (t *Tree) newChildKey(parentID api.FileID, name string) []byte {
	return append(t.newKey(kindChild, parentID), api.FoldName(name)...)
}

func (t *Tree) getValue(reader pebble.Reader, key []byte) []byte {
	value, err := readValue(reader, key)
	t.recordError(err)
	return value
}

func (t *Tree) readChild(reader pebble.Reader, key []byte) (Entry, bool) {
	encoded := t.getValue(reader, key)
	if encoded == nil {
		return Entry{}, false
	}
	entry, err := decodeEntry(encoded)
	t.recordError(err)
	return entry, err == nil
}

func (t *Tree) readEntry(reader pebble.Reader, fileID api.FileID) (Entry, bool) {
	if key := t.getValue(reader, t.newKey(kindEntry, fileID)); key != nil {
		if entry, isFound := t.readChild(reader, key); isFound && entry.FileID == fileID {
			return entry, true
		}
	}
	return Entry{}, false
}

func (t *Tree) readChildren(reader pebble.Reader, parentID api.FileID, firstName string, limit int) (entries []Entry) {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: t.newChildKey(parentID, firstName), UpperBound: t.newKey(kindChild, parentID+1)})
	if t.recordError(err); err != nil {
		return nil
	}
	for iterator.First(); iterator.Valid() && len(entries) != limit; iterator.Next() {
		entry, err := decodeEntry(iterator.Value())
		t.recordError(err)
		entries = append(entries, entry)
	}
	t.recordError(iterator.Close())
	return entries
}

// GetEntry returns the cached entry with fileID.
func (t *Tree) GetEntry(fileID api.FileID) (Entry, bool) { return t.readEntry(t.database, fileID) }

// GetChild returns the cached child of parentID whose name folds like name.
func (t *Tree) GetChild(parentID api.FileID, name string) (Entry, bool) {
	return t.readChild(t.database, t.newChildKey(parentID, name))
}

// ListChildren returns up to limit cached children of parentID, or all if limit is negative. Call IsListed afterwards.
func (t *Tree) ListChildren(parentID api.FileID, limit int) []Entry {
	return t.readChildren(t.database, parentID, "", limit)
}

// ListChildrenAfter returns up to limit cached children of parentID that follow name.
func (t *Tree) ListChildrenAfter(parentID api.FileID, name string, limit int) []Entry {
	return t.readChildren(t.database, parentID, name+"\x01", limit) // Names do not contain NUL.
}

// IsListed reports whether every child of the directory is cached.
func (t *Tree) IsListed(directoryID api.FileID) bool {
	return t.getValue(t.database, t.newKey(kindListed, directoryID)) != nil && t.err == nil
}

// Reset forgets all entries and continues at seq. Annotations survive unless historyID changes.
func (t *Tree) Reset(seq api.Seq, historyID string) {
	endKind := byte(kindAnnotation)
	if historyID != t.historyID {
		endKind++
	}
	batch := t.database.NewBatch()
	t.seq, t.historyID, t.err = seq, historyID, nil
	t.recordError(batch.DeleteRange(t.newKey(0), t.newKey(endKind), nil))
	if seq == 0 {
		t.setValue(batch, t.newKey(kindListed, api.RootID), nil)
	}
	clear(t.loads)
	t.commitBatch(batch)
}

func (t *Tree) setValue(batch *pebble.Batch, key, value []byte) {
	t.recordError(batch.Set(key, value, nil))
}

func (t *Tree) commitBatch(batch *pebble.Batch) {
	t.setValue(batch, t.newKey(kindPosition), append(binary.BigEndian.AppendUint64(nil, uint64(t.seq)), t.historyID...))
	if t.err == nil { // Otherwise the batch may be incomplete, and the stored seq must not pass it.
		t.recordError(batch.Commit(pebble.NoSync))
	}
	t.recordError(batch.Close())
	t.writeCount.Add(1)
}

func (t *Tree) putEntry(batch *pebble.Batch, entry Entry) {
	key := t.newChildKey(entry.ParentID, entry.Name)
	t.setValue(batch, key, entry.encode())
	t.setValue(batch, t.newKey(kindEntry, entry.FileID), key)
}

// GetAnnotation decodes into value what SetAnnotation stored for kind and fileID, if anything.
func (t *Tree) GetAnnotation(kind byte, fileID api.FileID, value any) {
	if encoded := t.getValue(t.database, append(t.newKey(kindAnnotation, fileID), kind)); encoded != nil {
		t.recordError(json.Unmarshal(encoded, value))
	}
}

// SetAnnotation stores value, which is information of this device about fileID.
func (t *Tree) SetAnnotation(kind byte, fileID api.FileID, value any) {
	encoded, err := json.Marshal(value)
	t.recordError(cmp.Or(err, t.database.Set(append(t.newKey(kindAnnotation, fileID), kind), encoded, pebble.NoSync)))
	t.writeCount.Add(1)
}
