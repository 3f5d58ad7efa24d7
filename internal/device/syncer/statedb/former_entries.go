package statedb

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// FormerEntry is where a file, whose local entry is that of Node, was in the former history.
type FormerEntry struct {
	Node     *tree.Node
	Identity uint64
	Revision api.Seq
	ParentID api.FileID
	Name     string
}

// ReplaceFormerEntries stores entries in place of all earlier ones.
func (d *Database) ReplaceFormerEntries(entries map[api.FileID]FormerEntry) error {
	if err := d.store.DeleteRange([]byte{formerEntryPrefix}, []byte{formerEntryPrefix + 1}, pebble.NoSync); err != nil {
		return err
	}
	for fileID, entry := range entries {
		record := appendText(appendIntegers(nil, uint64(entry.Node.ID), entry.Identity, uint64(entry.Revision), uint64(entry.ParentID)), entry.Name)
		if err := d.store.Set(appendIntegers([]byte{formerEntryPrefix}, uint64(fileID)), record, pebble.NoSync); err != nil {
			return err
		}
	}
	return nil
}

// LoadFormerEntries returns the stored entries whose nodes are still local entries of trees.
func (d *Database) LoadFormerEntries(trees *tree.Tree) (map[api.FileID]FormerEntry, error) {
	iterator, err := d.store.NewIter(&pebble.IterOptions{LowerBound: []byte{formerEntryPrefix}, UpperBound: []byte{formerEntryPrefix + 1}})
	if err != nil {
		return nil, classifyError(err)
	}
	entries := map[api.FileID]FormerEntry{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		fileID, _ := binary.Uvarint(iterator.Key()[1:])
		reader := recordReader{data: iterator.Value()}
		entry := FormerEntry{Node: trees.FindByID(tree.NodeID(reader.readInteger()))}
		entry.Identity, entry.Revision, entry.ParentID = reader.readInteger(), api.Seq(reader.readInteger()), api.FileID(reader.readInteger())
		entry.Name = string(reader.readBytes(reader.readInteger()))
		// A new local entry that has reused the node ID has no revision.
		if reader.err == nil && entry.Node != nil && entry.Node.Local != nil && entry.Node.Revision != 0 {
			entries[api.FileID(fileID)] = entry
		}
	}
	return entries, classifyError(iterator.Close())
}
