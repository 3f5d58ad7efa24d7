package statedb

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// readRefusedSaves returns no versions if the stored ones have another base revision.
func (d *Database) readRefusedSaves(id tree.NodeID, baseRevision api.Seq) (header, versions []byte) {
	record, _ := d.readValue(encodeNodeKey(refusedSavePrefix, id))
	header = binary.BigEndian.AppendUint64(nil, uint64(baseRevision))
	if versions, isFound := bytes.CutPrefix(record, header); isFound {
		return header, versions
	}
	return header, nil
}

// RecordRefusedSave remembers that a save of a node may still be applied. The next Save reports a failure of the store.
func (d *Database) RecordRefusedSave(id tree.NodeID, baseRevision api.Seq, content tree.Content) {
	if header, versions := d.readRefusedSaves(id, baseRevision); !containsVersion(versions, content) {
		_ = d.store.Set(encodeNodeKey(refusedSavePrefix, id), append(header, appendVersion(versions, content)...), pebble.NoSync)
	}
}

// IsRefusedSave reports whether RecordRefusedSave was called with these arguments.
func (d *Database) IsRefusedSave(id tree.NodeID, baseRevision api.Seq, content tree.Content) bool {
	_, versions := d.readRefusedSaves(id, baseRevision)
	return containsVersion(versions, content)
}
