package statedb

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// PartialSaves holds the local changes that may be the first steps of a save, because the client may restart before the last step.
type PartialSaves struct {
	// UnreadDepartures is indexed by local path.
	UnreadDepartures Table[string, UnreadDeparture]
	BackupRenames    Table[api.FileID, BackupRename]
}

// UnreadDeparture is the committed deletion or move of an entry that had an unread revision.
type UnreadDeparture struct {
	HistoryID string     `json:"history_id"`
	FileID    api.FileID `json:"file_id"`
	Time      time.Time  `json:"time"`
}

// BackupRename describes a document when this device moved it.
type BackupRename struct {
	FormerPath string              `json:"former_path"`
	Time       time.Time           `json:"time"`
	ContentIDs map[block.Hash]bool `json:"content_ids"`
}

func (d *Database) loadPartialSaves(saves *PartialSaves) error {
	return errors.Join(
		saves.UnreadDepartures.loadRecords(d.store, unreadDeparturePrefix),
		saves.BackupRenames.loadRecords(d.store, backupRenamePrefix),
	)
}

// Table is a map whose changes are written through to the store, with keys and values as JSON.
// They are durable with the next durable Save, which also reports a failure of the store.
type Table[Key comparable, Value any] struct {
	store   *pebble.DB
	prefix  byte
	records map[Key]Value
}

func (t *Table[Key, Value]) loadRecords(store *pebble.DB, prefix byte) error {
	t.store, t.prefix, t.records = store, prefix, map[Key]Value{}
	iterator, err := store.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return classifyError(err)
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var key Key
		var value Value
		if err = errors.Join(json.Unmarshal(iterator.Key()[1:], &key), json.Unmarshal(iterator.Value(), &value)); err != nil {
			err = fmt.Errorf("%w: key %q: %w", ErrCorrupt, iterator.Key(), err)
		}
		t.records[key] = value
	}
	return errors.Join(err, classifyError(iterator.Close()))
}

func (t *Table[Key, Value]) encodeKey(key Key) []byte {
	encoded, _ := json.Marshal(key) // A key has only strings and integers.
	return append([]byte{t.prefix}, encoded...)
}

// FindRecord returns the value at key, or the zero value.
func (t *Table[Key, Value]) FindRecord(key Key) (value Value, isFound bool) {
	value, isFound = t.records[key]
	return value, isFound
}

// SetRecord stores value at key.
func (t *Table[Key, Value]) SetRecord(key Key, value Value) {
	t.records[key] = value
	if encoded, err := json.Marshal(value); err == nil { // Only a time beyond the year 9999 fails.
		_ = t.store.Set(t.encodeKey(key), encoded, pebble.NoSync)
	}
}

// DeleteRecord removes the value at key, if there is one.
func (t *Table[Key, Value]) DeleteRecord(key Key) {
	if _, isFound := t.records[key]; isFound {
		delete(t.records, key)
		_ = t.store.Delete(t.encodeKey(key), pebble.NoSync)
	}
}

// DeleteRecords removes each value for which isObsolete is true.
func (t *Table[Key, Value]) DeleteRecords(isObsolete func(Value) bool) {
	for key, value := range t.records {
		if isObsolete(value) {
			t.DeleteRecord(key)
		}
	}
}

// All yields the records in any order.
func (t *Table[Key, Value]) All() iter.Seq2[Key, Value] { return maps.All(t.records) }

// Len returns the number of records.
func (t *Table[Key, Value]) Len() int { return len(t.records) }
