// Package listings caches the visited parts of namespaces on disk and keeps them current from the journal.
//
// Everything in it can be fetched again, so a read error only invalidates the cache.
// Keys, where TREE is a namespace ID and the seq of a past view, or 0:
//
//	TREE 'c' parent ID, folded name   Entry
//	TREE 'e' file ID                  the entry's 'c' key
//	TREE 'l' file ID                  present if every child of the directory is cached
//	TREE 'p'                          seq and history ID
//	TREE 'x' kind, file ID            a JSON annotation of this device
//	'b' content ID                    packed block list
package listings

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localdb"
)

const (
	prefixBlockList   = 'b'
	prefixCurrentTree = 't'
	prefixPastTree    = 'u'
)

// Store holds the trees of all namespaces. It is safe for concurrent use, but a Tree is not.
type Store struct {
	database *pebble.DB
	// writeCount counts finished writes, and syncedCount those that are durable.
	writeCount, syncedCount atomic.Uint64
}

// OpenStore opens the cache in directory, and replaces one that is unreadable.
func OpenStore(filesystem vfs.FS, directory string, logger *slog.Logger) (*Store, error) {
	database, err := localdb.Open(filesystem, directory, logger)
	if err != nil {
		if err = filesystem.RemoveAll(directory); err == nil {
			database, err = localdb.Open(filesystem, directory, logger)
		}
	}
	if err != nil {
		return nil, err
	}
	return &Store{database: database}, database.DeleteRange([]byte{prefixPastTree}, []byte{prefixPastTree + 1}, pebble.NoSync)
}

// Close closes the store.
func (s *Store) Close() error { return s.database.Close() }

// Sync makes all earlier updates durable.
func (s *Store) Sync() (err error) {
	if count := s.writeCount.Load(); count > s.syncedCount.Load() {
		if err = s.database.LogData(nil, pebble.Sync); err == nil {
			s.syncedCount.Store(count)
		}
	}
	return err
}

// OpenTree returns the current tree of namespace, or its tree as of pastSeq if isPast is set.
func (s *Store) OpenTree(namespace api.NamespaceID, isPast bool, pastSeq api.Seq) *Tree {
	prefix := []byte{prefixCurrentTree}
	if isPast {
		prefix[0] = prefixPastTree
	}
	prefix = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(prefix, uint64(namespace)), uint64(pastSeq))
	tree := &Tree{database: s.database, writeCount: &s.writeCount, prefix: slices.Clip(prefix), loads: map[*Load]bool{}}
	if position := tree.getValue(s.database, tree.newKey(kindPosition)); len(position) >= 8 {
		tree.seq, tree.historyID = api.Seq(binary.BigEndian.Uint64(position)), string(position[8:])
	}
	return tree
}

// GetBlockList returns the cached block list with contentID, or nil.
func (s *Store) GetBlockList(contentID block.Hash) block.List {
	packed, _ := readValue(s.database, append([]byte{prefixBlockList}, contentID[:]...)) // The content ID is checked below.
	if list, err := block.UnpackList(packed); err == nil && len(list) > 0 && list.ContentID() == contentID {
		return list
	}
	return nil
}

// PutBlockList caches list, which has contentID.
func (s *Store) PutBlockList(contentID block.Hash, list block.List) {
	_ = s.database.Set(append([]byte{prefixBlockList}, contentID[:]...), list.Pack(), pebble.NoSync) // It can be fetched again.
	s.writeCount.Add(1)
}

// readValue returns nil for an absent key.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}
