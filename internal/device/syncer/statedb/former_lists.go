package statedb

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A content ID covers the block boundaries, so a displaced file can be compared with it only through its list. A download replaces
// the list of the node before the file is displaced. The former list is therefore kept under the first 64 bits of its content ID.

const (
	formerListPrefix   = 'z'
	retainedFilePrefix = 'q'
)

func encodeFormerListKey(contentKey uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{formerListPrefix}, contentKey)
}

func computeContentKey(list block.List) uint64 {
	contentID := list.ContentID()
	return binary.BigEndian.Uint64(contentID[:])
}

// recordFormerList omits a list without a boundary.
func recordFormerList(batch *pebble.Batch, list block.List) {
	if len(list) > 1 {
		_ = batch.Set(encodeFormerListKey(computeContentKey(list)), list.Pack(), nil)
	}
}

// FindListByContentKey returns the current local list of the node id, or a former list of any node, whose content ID starts with contentKey.
func (d *Database) FindListByContentKey(id tree.NodeID, contentKey uint64) (block.List, bool) {
	if list := d.readList(localListPrefix, id); computeContentKey(list) == contentKey {
		return list, true
	}
	packed, _ := d.readValue(encodeFormerListKey(contentKey))
	list, _ := block.UnpackList(packed)
	return list, computeContentKey(list) == contentKey
}

// DeleteFormerLists deletes each former list for which isObsolete is true.
func (d *Database) DeleteFormerLists(isObsolete func(contentKey uint64) bool) error {
	iterator, err := d.store.NewIter(&pebble.IterOptions{LowerBound: []byte{formerListPrefix}, UpperBound: []byte{formerListPrefix + 1}})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if key := iterator.Key(); len(key) != len(encodeFormerListKey(0)) || isObsolete(binary.BigEndian.Uint64(key[1:])) {
			err = d.store.Delete(key, pebble.NoSync)
		}
	}
	return errors.Join(err, iterator.Close())
}
