package statedb

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	// A hash prefix suffices because a block is verified when it is read.
	blockKeyHashBytes  = 8
	blockLocationBytes = 12
	// Fetching a smaller block costs less than indexing it.
	minIndexedBlockSize = 1 << 10
)

func encodeBlockKey(hash block.Hash) []byte {
	return append([]byte{blockPrefix}, hash[:blockKeyHashBytes]...)
}

func (d *Database) readList(prefix byte, id tree.NodeID) block.List {
	packed, _ := d.readValue(encodeNodeKey(prefix, id))
	list, _ := block.UnpackList(packed)
	return list
}

// FindBlockList returns the stored block list of a node's content, if there is one.
func (d *Database) FindBlockList(id tree.NodeID, side tree.Side, contentID block.Hash) (block.List, bool) {
	prefix := byte(localListPrefix)
	if side == tree.Remote {
		prefix = remoteListPrefix
	}
	list := d.readList(prefix, id)
	return list, list.ContentID() == contentID
}

// RecordRemoteBlocks stores a block list that came with a journal entry, for the download.
func (d *Database) RecordRemoteBlocks(id tree.NodeID, list block.List) error {
	return d.store.Set(encodeNodeKey(remoteListPrefix, id), list.Pack(), pebble.NoSync)
}

// RecordLocalBlocks stores the block lists of local files and indexes their blocks.
func (d *Database) RecordLocalBlocks(lists map[tree.NodeID]block.List) error {
	batch := d.store.NewBatch()
	defer batch.Close()
	options := pebble.NoSync
	for id, list := range lists {
		if hasIrregularBoundaries(list) {
			options = pebble.Sync
		}
		// Blocks that keep their offset keep their index entry, so an edit costs as much as it changes.
		previous := d.readList(localListPrefix, id)
		recordFormerList(batch, previous)
		visitChangedBlocks(previous, list, func(ref block.Ref, _ int64) { d.deleteBlockLocation(batch, ref, id) })
		visitChangedBlocks(list, previous, func(ref block.Ref, offset int64) {
			location := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(id)), uint64(offset))
			_ = batch.Set(encodeBlockKey(ref.Hash), location, nil)
		})
		_ = batch.Set(encodeNodeKey(localListPrefix, id), list.Pack(), nil)
	}
	return batch.Commit(options)
}

// hasIrregularBoundaries reports whether a new hash of the bytes might not reproduce list. If a power
// loss took such a list, the staged download that has those bytes would become a conflict copy.
func hasIrregularBoundaries(list block.List) bool {
	for index := 1; index < len(list); index++ {
		if list[index].Size > list[0].Size || list[index].Size < list[0].Size && index < len(list)-1 {
			return true
		}
	}
	return false
}

// visitChangedBlocks visits the indexable blocks of list that other lacks at the same index and offset.
func visitChangedBlocks(list, other block.List, visit func(ref block.Ref, offset int64)) {
	var offset, otherOffset int64
	for index, ref := range list {
		if ref.Size >= minIndexedBlockSize && (index >= len(other) || other[index] != ref || offset != otherOffset) {
			visit(ref, offset)
		}
		if offset += int64(ref.Size); index < len(other) {
			otherOffset += int64(other[index].Size)
		}
	}
}

// LocateBlock returns a local file that held the block when it was last hashed, and the offset.
func (d *Database) LocateBlock(ref block.Ref) (id tree.NodeID, offset int64, isFound bool) {
	if ref.Size < minIndexedBlockSize {
		return 0, 0, false
	}
	location, _ := d.readValue(encodeBlockKey(ref.Hash))
	if len(location) != blockLocationBytes {
		return 0, 0, false
	}
	return tree.NodeID(binary.BigEndian.Uint32(location)), int64(binary.BigEndian.Uint64(location[4:])), true
}

func (d *Database) deleteBlockLocation(batch *pebble.Batch, ref block.Ref, id tree.NodeID) {
	if owner, _, isFound := d.LocateBlock(ref); isFound && owner == id {
		_ = batch.Delete(encodeBlockKey(ref.Hash), nil)
	}
}

func (d *Database) deleteBlockLists(batch *pebble.Batch, id tree.NodeID) {
	list := d.readList(localListPrefix, id)
	recordFormerList(batch, list)
	for _, ref := range list {
		d.deleteBlockLocation(batch, ref, id)
	}
	_ = batch.Delete(encodeNodeKey(localListPrefix, id), nil)
	_ = batch.Delete(encodeNodeKey(remoteListPrefix, id), nil)
}
