package statedb

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// RecordVacatedBase stores the base of the document that has left the local path. The next Save reports a failure of the store.
func (d *Database) RecordVacatedBase(path string, base readbase.Base) {
	_ = d.store.Set(encodePathKey(vacatedBasePrefix, path), binary.AppendUvarint(nil, uint64(base)), pebble.NoSync)
}

// TakeVacatedBase returns and removes that base. It is readbase.Unused if there is none.
func (d *Database) TakeVacatedBase(path string) readbase.Base {
	key := encodePathKey(vacatedBasePrefix, path)
	encoded, _ := d.readValue(key)
	if encoded != nil {
		_ = d.store.Delete(key, pebble.NoSync)
	}
	base, _ := binary.Uvarint(encoded)
	return readbase.Base(base)
}
